"""A pwrite that fails with ENOSPC overwrites saved data in a file that lists no hole.

Trigger: no fault, one thread. A file has one saved page, and ftruncate has extended it to 64 KiB.
On a full file system, the thread stores one byte through a mapping, and then overwrites the rest
of the file with one pwrite.
Expected: the write fails and changes nothing, or returns the number of bytes that it has changed.
Control: the thread loads that byte instead. With --listed-hole, the file has 128 KiB, and passes.
"""

import errno
import mmap
import os
import sys

from support.cluster import start_cluster
from support.files import BLOCK_BYTES, PAGE_BYTES, read_file
from support.runner import IS_CONTROL, run_reproducer
from support.space import fill_file_system, write_ranges

FILE_BYTES = 2 * BLOCK_BYTES if "--listed-hole" in sys.argv else BLOCK_BYTES


def write_and_save(path, shared_count):
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    mapping.madvise(mmap.MADV_RANDOM)
    assert mapping[0] == ord("o")
    if not IS_CONTROL:
        mapping[0] = ord("s")
    try:
        shared_count[0] = os.pwrite(descriptor, b"w" * (FILE_BYTES - 1), 1)
    except OSError as error:
        assert error.errno == errno.ENOSPC
    assert shared_count[0] < FILE_BYTES - 1
    os.fsync(descriptor)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=4ms", "--capacity=16MiB") as cluster:
        path = cluster.get_path(0, "file")
        with open(path, "wb", buffering=0) as file:
            file.write(b"o" * PAGE_BYTES)
            file.truncate(FILE_BYTES)
            os.fsync(file.fileno())
        fill_file_system(cluster)
        with open(cluster.get_path(0, "remainder"), "wb") as file:
            offsets = range(0, 64 * BLOCK_BYTES, PAGE_BYTES)
            write_ranges(file.fileno(), [(offset, PAGE_BYTES) for offset in offsets])
        shared_count = memoryview(mmap.mmap(-1, 8)).cast("Q")
        caller_id = cluster.start_caller(write_and_save, path, shared_count)
        assert cluster.wait_for_caller(caller_id, 120) == 0
        return (
            {"overwritten_bytes": shared_count[0]},
            {"overwritten_bytes": read_file(cluster.get_path(1, "file")).count(b"w")},
        )


run_reproducer(run_case)
