"""On a full file system, a write within a fallocate reservation fails with ENOSPC.

Trigger: no fault. A file of one page has its second 64 KiB reserved with FALLOC_FL_KEEP_SIZE. A
process writes to that range through O_RDWR. The extension asks for space for mapped stores to the
rest of the first block, although the file was never mapped.
Expected: the write succeeds.
Control: the descriptor is O_WRONLY.
"""

import os

from support.cluster import start_cluster
from support.files import (
    BLOCK_BYTES,
    FALLOC_FL_KEEP_SIZE,
    KIB,
    MIB,
    PAGE_BYTES,
    allocate_range,
    get_outcome,
    write_random_file,
)
from support.runner import IS_CONTROL, run_reproducer
from support.space import fill_file_system, write_ranges


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=1ms", "--capacity=24MiB") as cluster:
        write_random_file(cluster.get_path(0, "file"), PAGE_BYTES)
        descriptor = os.open(cluster.get_path(0, "file"), os.O_WRONLY if IS_CONTROL else os.O_RDWR)
        allocate_range(descriptor, FALLOC_FL_KEEP_SIZE, BLOCK_BYTES, BLOCK_BYTES)
        cluster.flush_mount(0)
        fill_file_system(cluster)
        with open(cluster.get_path(1, "remainder"), "wb") as file:
            write_ranges(file.fileno(), [(offset, KIB) for offset in range(0, MIB, KIB)])
        return "ok", get_outcome(os.pwrite, descriptor, b"x" * PAGE_BYTES, BLOCK_BYTES)


run_reproducer(run_case)
