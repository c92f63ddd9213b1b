"""A plain read fails with EIO beside a hole punch on the same mount. No fault is injected.

Trigger: one process has a shared writable mapping of a file, which it never accesses. It punches a
hole of 8 MiB. Other processes read within that range through O_RDONLY descriptors.
Expected: each read returns the old data or zeros.
Control: the process does not map the file.
"""

import mmap
import os
import random
import time

from support.cluster import start_cluster
from support.files import FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, MIB, allocate_range, write_file
from support.runner import IS_CONTROL, run_reproducer

FILE_BYTES = 8 * MIB
READER_COUNT = 4
DURATION_SECONDS = 10


def read_randomly(path, deadline):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        while time.monotonic() < deadline:
            assert os.pread(descriptor, 1, random.randrange(FILE_BYTES)) in (b"x", b"\0")
    except OSError as error:
        return error.errno
    return 0


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=2ms") as cluster:
        path = cluster.get_path(0, "file")
        write_file(path, b"x" * FILE_BYTES)
        deadline = time.monotonic() + DURATION_SECONDS
        reader_ids = [
            cluster.start_caller(read_randomly, path, deadline) for _ in range(READER_COUNT)
        ]
        descriptor = os.open(path, os.O_RDWR)
        with mmap.mmap(-1 if IS_CONTROL else descriptor, FILE_BYTES):
            while time.monotonic() < deadline:
                allocate_range(
                    descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, FILE_BYTES
                )
                os.pwrite(descriptor, b"x" * FILE_BYTES, 0)
        error_numbers = [cluster.wait_for_caller(pid, 30) for pid in reader_ids]
        return [0] * READER_COUNT, error_numbers


run_reproducer(run_case)
