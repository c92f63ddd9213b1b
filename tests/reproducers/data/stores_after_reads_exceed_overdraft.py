"""On a full file system, mapped stores are accepted and then discarded, and the mount gives EIO.

Trigger: no fault. 100 processes each map their own sparse file of 64 KiB, read it through the
descriptor, and then overwrite it through the mapping.
Expected: the read fails or the store raises SIGBUS, or else the store is saved. Another process
can still delete a file.
Control: the processes do not read first.
"""

import mmap
import os
import resource

from support.cluster import start_cluster
from support.files import BLOCK_BYTES, get_outcome, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.space import fill_file_system

FILE_COUNT = 100
BLOCK = b"x" * BLOCK_BYTES


def update_file(path, accepted_flags, index):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    if IS_CONTROL or get_outcome(os.pread, descriptor, BLOCK_BYTES, 0) == "ok":
        mapping[:] = BLOCK
        accepted_flags[index] = 1
        get_outcome(os.fsync, descriptor)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=2ms", "--capacity=16MiB") as cluster:
        names = [f"sparse-{index}" for index in range(FILE_COUNT)]
        for name in names:
            write_file(cluster.get_path(0, name), b"")
            os.truncate(cluster.get_path(0, name), BLOCK_BYTES)
        fill_file_system(cluster)
        accepted_flags = mmap.mmap(-1, FILE_COUNT)
        caller_ids = [
            cluster.start_caller(update_file, cluster.get_path(0, name), accepted_flags, index)
            for index, name in enumerate(names)
        ]
        for caller_id in caller_ids:
            assert cluster.wait_for_caller(caller_id, 60) is not None
        saved_count = sum(read_file(cluster.get_path(1, name)) == BLOCK for name in names)
        return {"lost_store_count": 0, "unlink": "ok"}, {
            "lost_store_count": sum(accepted_flags[:]) - saved_count,
            "unlink": get_outcome(os.unlink, cluster.get_path(0, "filler-0")),
        }


run_reproducer(run_case)
