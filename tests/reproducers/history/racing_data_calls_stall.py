"""Calls on one file stall while three mounts race them.

Trigger: no fault. In each round, twenty workers each race four random data calls on their own file
from three mounts, one of them 80 ms away. Idle threads make each scan of /proc as slow as on an
overloaded machine. It is a race.
Expected: no round lasts STALL_SECONDS.
Control: all calls use one mount.
"""

import errno
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor, wait

from support.cluster import start_cluster
from support.files import FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, allocate_range, write_file
from support.processes import run_idle_threads
from support.runner import IS_CONTROL, run_reproducer

DURATION_SECONDS = 45
STALL_SECONDS = 13
WORKER_COUNT = 20
CALL_COUNT = 4
IDLE_THREAD_COUNT = 500
MAX_OFFSET = 20000
MAX_SIZE_BYTES = 9000
STALL_EXIT_CODE = 1
PUNCH_MODE = FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE


def run_random_call(cached_descriptor, append_descriptor):
    offset, size_bytes = random.randrange(MAX_OFFSET), random.randrange(1, MAX_SIZE_BYTES)
    calls = [
        lambda: os.pread(cached_descriptor, size_bytes, offset),
        lambda: os.pwrite(cached_descriptor, b"w" * size_bytes, offset),
        lambda: os.write(append_descriptor, b"a" * size_bytes),
        lambda: os.ftruncate(cached_descriptor, offset),
        lambda: allocate_range(cached_descriptor, PUNCH_MODE, offset, size_bytes),
        lambda: allocate_range(cached_descriptor, 0, offset, size_bytes),
        lambda: os.lseek(cached_descriptor, 0, os.SEEK_END),
        lambda: os.fsync(cached_descriptor),
        lambda: os.close(os.dup(cached_descriptor)),
    ]
    try:
        random.choice(calls)()
    except OSError as error:
        if error.errno != errno.EIO:  # Bug 24.
            raise


def run_rounds(paths):
    """Returns STALL_EXIT_CODE after a stall."""
    write_file(paths[0], b"x" * MAX_OFFSET)
    descriptor_pairs = [
        (os.open(path, os.O_RDWR), os.open(path, os.O_WRONLY | os.O_APPEND)) for path in paths
    ]
    executor = ThreadPoolExecutor(CALL_COUNT)
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        pairs = random.choices(descriptor_pairs, k=CALL_COUNT)
        futures = [executor.submit(run_random_call, *pair) for pair in pairs]
        if wait(futures, STALL_SECONDS).not_done:
            return STALL_EXIT_CODE
        for future in futures:
            future.result()
    return 0


def run_case():
    options = ("--servers=1", "--sites=3", "--edges=1", "--mounts=3", "--rtt=2ms,2ms,80ms")
    with start_cluster(*options) as cluster:
        cluster.start_caller(run_idle_threads, IDLE_THREAD_COUNT)
        mount_indexes = [0] if IS_CONTROL else [0, 1, 2]
        worker_ids = [
            cluster.start_caller(
                run_rounds, [cluster.get_path(mount, f"file{index}") for mount in mount_indexes]
            )
            for index in range(WORKER_COUNT)
        ]
        deadline = time.monotonic() + DURATION_SECONDS + 3 * STALL_SECONDS
        for worker_id in worker_ids:
            # A stalled call can also block the exit of its worker.
            exit_code = cluster.wait_for_caller(worker_id, deadline - time.monotonic())
            if exit_code != 0:
                assert exit_code in (STALL_EXIT_CODE, None), exit_code
                return "no stall", f"a round that lasted over {STALL_SECONDS} s"
        return "no stall", "no stall"


run_reproducer(run_case)
