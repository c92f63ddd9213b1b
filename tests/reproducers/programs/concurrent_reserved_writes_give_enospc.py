"""On a full file system, concurrent writes within fallocate reservations fail with ENOSPC.

Trigger: no fault and no mapping. Each of 64 files has a header of 100 bytes, and a reserved second
block. Each is open with O_RDWR in its own process, which updates the header and writes that block.
Expected: every write succeeds.
Control: the files are open with O_WRONLY.
"""

import collections
import os
import time

from support.cluster import start_cluster
from support.files import BLOCK_BYTES, FALLOC_FL_KEEP_SIZE, allocate_range
from support.runner import IS_CONTROL, run_reproducer
from support.space import fill_file_system

FILE_COUNT = 64
HEADER = b"h" * 100


def write_reserved_block(path, start_time):
    descriptor = os.open(path, os.O_WRONLY if IS_CONTROL else os.O_RDWR)
    os.pwrite(descriptor, HEADER, 0)
    time.sleep(max(0, start_time - time.monotonic()))
    try:
        assert os.pwrite(descriptor, b"x" * BLOCK_BYTES, BLOCK_BYTES) == BLOCK_BYTES
    except OSError as error:
        return error.errno
    return 0


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=30ms", "--capacity=16MiB") as cluster:
        paths = [cluster.get_path(0, f"file-{index}") for index in range(FILE_COUNT)]
        for path in paths:
            with open(path, "wb", buffering=0) as file:
                file.write(HEADER)
                allocate_range(file.fileno(), FALLOC_FL_KEEP_SIZE, BLOCK_BYTES, BLOCK_BYTES)
        fill_file_system(cluster)
        start_time = time.monotonic() + 3
        caller_ids = [
            cluster.start_caller(write_reserved_block, path, start_time) for path in paths
        ]
        error_counts = collections.Counter(cluster.wait_for_caller(pid, 30) for pid in caller_ids)
        return {0: FILE_COUNT}, dict(error_counts)


run_reproducer(run_case)
