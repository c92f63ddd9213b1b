"""A store raises SIGBUS on an almost empty file system while a write of its file waits for space.

Trigger: no fault. A program reads the holes of a sparse file through an O_RDWR descriptor, so the
cached pages hold nearly all space. One process then writes to further holes of that file, and
another stores to a third range through a mapping. The write waits for the release of the held
space, but a fill does not while its file has a write in progress. It is a race.
Expected: every store succeeds.
Control: no process writes.
"""

import mmap
import os
import random
import signal
import time

from support.cluster import start_cluster
from support.files import BLOCK_BYTES, MIB, get_outcome
from support.runner import IS_CONTROL, run_reproducer

DURATION_SECONDS = 20
READ_BYTES = 60 * MIB
CHANGED_BYTES = 8 * MIB  # By each of the two processes.


def write_to_holes(descriptor):
    if not IS_CONTROL:
        get_outcome(os.pwrite, descriptor, b"w" * CHANGED_BYTES, READ_BYTES + CHANGED_BYTES)


def store_to_holes(descriptor):
    mapping = mmap.mmap(descriptor, CHANGED_BYTES, offset=READ_BYTES)
    time.sleep(random.uniform(0.1, 0.5))  # The write starts to wait meanwhile.
    for offset in range(0, CHANGED_BYTES, BLOCK_BYTES):
        mapping[offset] = 1


def run_round(cluster):
    """Returns the exit codes of the storing and the writing process, or None after a timeout."""
    with open(cluster.get_path(0, "sparse"), "w+b", buffering=0) as file:
        file.truncate(READ_BYTES + 2 * CHANGED_BYTES)
        cluster.flush_mount(0)
        for offset in range(0, READ_BYTES, MIB):
            get_outcome(os.pread, file.fileno(), MIB, offset)
        caller_ids = [
            cluster.start_caller(function, file.fileno())
            for function in (store_to_holes, write_to_holes)
        ]
        return [cluster.wait_for_caller(caller_id, 60) for caller_id in caller_ids]


def run_case():
    options = ("--servers=1", "--shards=1", "--mounts=1", "--rtt=2ms", "--capacity=64MiB")
    with start_cluster(*options, "-o", "busy_poll=0") as cluster:
        deadline = time.monotonic() + DURATION_SECONDS
        exit_codes = [0, 0]
        while exit_codes == [0, 0] and time.monotonic() < deadline:
            exit_codes = run_round(cluster)
            print(f"exit_codes={exit_codes}")
        return "no SIGBUS", "SIGBUS" if -signal.SIGBUS in exit_codes else "no SIGBUS"


run_reproducer(run_case)
