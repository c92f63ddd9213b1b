"""A store to a page that fallocate has reserved raises SIGBUS on a full file system.

Trigger: no fault. A program preallocates a header of 16 KiB, and then extends the file to 1 MiB
with ftruncate. Another mount fills the file system. With --control the extension precedes
fallocate.

Expected: a store to the first byte succeeds.
"""

import mmap
import os
import resource

from support.cluster import start_cluster
from support.files import KIB, MIB
from support.runner import IS_CONTROL, run_reproducer
from support.space import fill_file_system, write_ranges


def store_byte(path):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = 1
        mapping.flush()


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=2ms", "--capacity=16MiB") as cluster:
        path = cluster.get_path(0, "file")
        with open(path, "wb") as file:
            if IS_CONTROL:
                file.truncate(MIB)
            os.posix_fallocate(file.fileno(), 0, 16 * KIB)
            file.truncate(MIB)
        with open(cluster.get_path(1, "small-writes"), "wb") as file:
            fill_file_system(cluster)
            write_ranges(file.fileno(), [(offset, KIB) for offset in range(0, MIB, KIB)])
        exit_code = cluster.wait_for_caller(cluster.start_caller(store_byte, path), 60)
        return "exit_code=0", f"exit_code={exit_code}"


run_reproducer(run_case)
