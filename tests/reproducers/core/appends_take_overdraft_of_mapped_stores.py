"""On a full file system, appends take the overdraft of mapped stores, which are then discarded.

Trigger: no fault. Two processes each read a hole of a sparse file and then store to it through a
mapping, repeatedly. Four processes on the same mount append 4 KiB to other files, despite ENOSPC.
Expected: each store either fails or is saved, fsync succeeds, and the mount needs no `recover`.
Control: the four processes do not run.
"""

import ctypes
import mmap
import os
import random
import time

from support.cluster import start_cluster
from support.files import LIBC, MIB, PAGE_BYTES, get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.space import list_block_ranges, write_ranges

DURATION_SECONDS = 15
FILE_BYTES = 64 * MIB
STORER_COUNT = 2
WRITER_COUNT = 4


def repeat_append(path):
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        get_outcome(os.write, descriptor, bytes(PAGE_BYTES))


def store_to_holes(path):
    """The kernel copies into the mapping, so that a refused store gives EFAULT, not SIGBUS."""
    descriptor, source = os.open(path, os.O_RDWR), os.open("/dev/urandom", os.O_RDONLY)
    mapping = mmap.mmap(descriptor, FILE_BYTES)
    address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
    deadline, store_count = time.monotonic() + DURATION_SECONDS, 0
    while time.monotonic() < deadline:
        offset = random.randrange(0, FILE_BYTES, PAGE_BYTES)
        if get_outcome(os.pread, descriptor, PAGE_BYTES, offset) == "ok":
            store_count += LIBC.read(source, ctypes.c_void_p(address + offset), 8) > 0
    outcome = get_outcome(os.fsync, descriptor)
    print(f"store_count={store_count} fsync={outcome}")
    return outcome != "ok"


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms", "--capacity=16MiB") as cluster:
        sparse_paths = [cluster.get_path(0, f"sparse-{index}") for index in range(STORER_COUNT)]
        log_paths = [cluster.get_path(0, f"log-{index}") for index in range(WRITER_COUNT)]
        for path in sparse_paths + log_paths:
            write_file(path, b"")
        for path in sparse_paths:
            os.truncate(path, FILE_BYTES)
        with open(cluster.get_path(1, "filler"), "wb") as file:
            write_ranges(file.fileno(), list_block_ranges(0, 32 * MIB))
        for path in [] if IS_CONTROL else log_paths:
            cluster.start_caller(repeat_append, path)
        process_ids = [cluster.start_caller(store_to_holes, path) for path in sparse_paths]
        exit_codes = [cluster.wait_for_caller(pid, 2 * DURATION_SECONDS) for pid in process_ids]
        print(f"appended_bytes={sum(map(os.path.getsize, log_paths))}")
        return ([0] * STORER_COUNT, None), (exit_codes, cluster.get_status(0)["discarded"])


run_reproducer(run_case)
