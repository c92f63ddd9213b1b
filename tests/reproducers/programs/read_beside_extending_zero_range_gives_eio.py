"""A read of a small file fails with EIO beside a ZERO_RANGE that lies wholly beyond its data.

Trigger: one mount and no fault. A process with a shared writable mapping, which it never accesses,
extends a file of 100 bytes with FALLOC_FL_ZERO_RANGE. Other processes read those 100 bytes.
Expected: each read returns them.
Control: the process does not map the file.
"""

import mmap
import os
import time

from support.cluster import start_cluster
from support.files import FALLOC_FL_ZERO_RANGE, allocate_range, write_file
from support.runner import IS_CONTROL, run_reproducer

HEADER = b"x" * 100
READER_COUNT = 4
DURATION_SECONDS = 15


def read_repeatedly(path, deadline):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        while time.monotonic() < deadline:
            assert os.pread(descriptor, len(HEADER), 0) == HEADER
    except OSError as error:
        return error.errno
    return 0


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=2ms") as cluster:
        path = cluster.get_path(0, "file")
        write_file(path, HEADER)
        deadline = time.monotonic() + DURATION_SECONDS
        reader_ids = [
            cluster.start_caller(read_repeatedly, path, deadline) for _ in range(READER_COUNT)
        ]
        descriptor = os.open(path, os.O_RDWR)
        with mmap.mmap(-1 if IS_CONTROL else descriptor, len(HEADER)):
            while time.monotonic() < deadline:
                allocate_range(descriptor, FALLOC_FL_ZERO_RANGE, len(HEADER), 1000)
                os.ftruncate(descriptor, len(HEADER))
        return [0] * READER_COUNT, [cluster.wait_for_caller(pid, 30) for pid in reader_ids]


run_reproducer(run_case)
