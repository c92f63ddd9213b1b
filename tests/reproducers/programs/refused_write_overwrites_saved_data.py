"""A write that fails with ENOSPC still overwrites saved data.

Trigger: no fault, one thread. On a full file system it stores one byte through a mapping of a saved
file. It then overwrites the rest of that page with a write that also extends the file.
Expected: the write fails and changes nothing, or returns the number of bytes that it has changed.
Control: the thread loads that byte instead.
"""

import mmap
import os

from support.cluster import start_cluster
from support.files import BLOCK_BYTES, PAGE_BYTES, get_outcome, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.space import fill_file_system


def write_and_save(path):
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    assert mapping[0] == ord("o")
    if not IS_CONTROL:
        mapping[0] = ord("s")
    assert get_outcome(os.pwrite, descriptor, b"w" * (2 * BLOCK_BYTES - 1), 1) == "ENOSPC"
    os.fsync(descriptor)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=4ms", "--capacity=16MiB") as cluster:
        write_file(cluster.get_path(0, "file"), b"o" * PAGE_BYTES)
        fill_file_system(cluster)
        caller_id = cluster.start_caller(write_and_save, cluster.get_path(0, "file"))
        assert cluster.wait_for_caller(caller_id, 60) == 0
        content = read_file(cluster.get_path(1, "file"))
        print(f"size_bytes={len(content)} prefix={content[:8]}")
        return {"overwritten_bytes": 0}, {"overwritten_bytes": content.count(b"w")}


run_reproducer(run_case)
