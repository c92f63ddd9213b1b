"""On a full file system, a read of saved data fails with ENOSPC.

Trigger: no fault. A program writes a header of 16 KiB, extends the file to 1 MiB with ftruncate,
and maps it for writing. Another mount has filled the file system. With --control the header fills
its block of 64 KiB.

Expected: the first page is no hole, so a read-only descriptor returns its data.
"""

import mmap
import os

from support.cluster import start_cluster
from support.files import BLOCK_BYTES, KIB, MIB, get_outcome
from support.runner import IS_CONTROL, run_reproducer
from support.space import fill_file_system, write_ranges


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=2ms", "--capacity=16MiB") as cluster:
        path = cluster.get_path(0, "file")
        with open(path, "wb") as file:
            file.write(b"x" * (BLOCK_BYTES if IS_CONTROL else 16 * KIB))
            file.truncate(MIB)
        with open(cluster.get_path(1, "small-writes"), "wb") as file:
            fill_file_system(cluster)
            write_ranges(file.fileno(), [(offset, KIB) for offset in range(0, MIB, KIB)])
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0), open(path, "rb") as reader:
            return "ok", get_outcome(os.pread, reader.fileno(), 100, 0)


run_reproducer(run_case)
