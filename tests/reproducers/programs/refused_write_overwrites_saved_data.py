"""A write that fails with ENOSPC still overwrites saved data.

Trigger: no fault, one thread. On a full file system it stores one byte through a mapping of a saved
file. It then overwrites the rest of that page with a write that also extends the file.
With --after-hole, the write instead starts in a hole before that page, and covers the stored byte.
With --write or --writev, that call replaces pwrite.
Expected: the write fails and changes nothing, or returns the number of bytes that it has changed.
Control: the thread loads that byte instead.
"""

import errno
import mmap
import os
import sys

from support.cluster import start_cluster
from support.files import BLOCK_BYTES, PAGE_BYTES, read_file
from support.runner import IS_CONTROL, run_reproducer
from support.space import fill_file_system

PAGE_OFFSET = 2 * BLOCK_BYTES if "--after-hole" in sys.argv else 0
WRITE_BYTES = PAGE_OFFSET + 2 * BLOCK_BYTES - 1


def write_data(descriptor, data, offset):
    os.lseek(descriptor, offset, os.SEEK_SET)
    if "--writev" in sys.argv:
        return os.writev(descriptor, [data])
    if "--write" in sys.argv:
        return os.write(descriptor, data)
    return os.pwrite(descriptor, data, offset)


def write_and_save(path, shared_count):
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    mapping.madvise(mmap.MADV_RANDOM)  # Readahead would reserve space for the hole.
    assert mapping[PAGE_OFFSET] == ord("o")
    if not IS_CONTROL:
        mapping[PAGE_OFFSET] = ord("s")
    try:
        shared_count[0] = write_data(descriptor, b"w" * WRITE_BYTES, 1)
    except OSError as error:
        assert error.errno == errno.ENOSPC
    assert shared_count[0] < WRITE_BYTES
    os.fsync(descriptor)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=4ms", "--capacity=16MiB") as cluster:
        path = cluster.get_path(0, "file")
        with open(path, "wb", buffering=0) as file:
            os.pwrite(file.fileno(), b"o" * PAGE_BYTES, PAGE_OFFSET)
            os.fsync(file.fileno())
        fill_file_system(cluster)
        shared_count = memoryview(mmap.mmap(-1, 8)).cast("Q")
        caller_id = cluster.start_caller(write_and_save, path, shared_count)
        assert cluster.wait_for_caller(caller_id, 60) == 0
        written_bytes = shared_count[0]
        expected = bytearray(bytes(PAGE_OFFSET) + b"o" * PAGE_BYTES)
        if not IS_CONTROL:
            expected[PAGE_OFFSET] = ord("s")
        expected[1 : 1 + written_bytes] = b"w" * written_bytes
        content = read_file(cluster.get_path(1, "file"))
        return (
            {"overwritten_bytes": written_bytes, "has_expected_content": True},
            {"overwritten_bytes": content.count(b"w"), "has_expected_content": content == expected},
        )


run_reproducer(run_case)
