"""A recall skips the dirty last page of a misplaced append, whose write-back erases a saved write.

Trigger: an io_submit appends through the page cache at an outdated size, and waits for
its buffer. Meanwhile a mapping stores to the last page of that append. The append then waits for
space on a full file system, while another mount overwrites another byte of that page.
Expected: the file has the store and the saved byte, and no byte of the refused append.
Control: the append ends at the page boundary.
"""

import mmap
import os

from support.cluster import start_cluster
from support.files import BLOCK_BYTES, MIB, PAGE_BYTES, get_outcome, write_file
from support.misplaced_appends import BlockedAppend
from support.runner import IS_CONTROL, run_reproducer
from support.space import list_block_ranges, write_ranges

LAST_PAGE_OFFSET = PAGE_BYTES + 8 * BLOCK_BYTES
STORE_OFFSET = LAST_PAGE_OFFSET + 2000
APPEND_BYTES = 8 * BLOCK_BYTES + (0 if IS_CONTROL else 100)
CLUSTER_OPTIONS = ("--servers=1", "--shards=1", "--mounts=3", "--rtt=60ms", "--capacity=16MiB")


def run_case():
    with start_cluster(*CLUSTER_OPTIONS) as cluster:
        write_file(cluster.get_path(1, "file"), b"x" * PAGE_BYTES)
        filler_descriptor = os.open(cluster.get_path(1, "filler"), os.O_WRONLY | os.O_CREAT)
        append = BlockedAppend(
            cluster,
            b"w" * APPEND_BYTES,
            lambda descriptor: os.pwrite(descriptor, b"x" * PAGE_BYTES, LAST_PAGE_OFFSET),
        )
        for _ in range(3):
            size_bytes = os.fstat(filler_descriptor).st_size
            write_ranges(filler_descriptor, list_block_ranges(size_bytes, 128 * MIB))
            os.fsync(filler_descriptor)
        mapping = mmap.mmap(append.descriptor, 0)
        mapping.madvise(mmap.MADV_RANDOM)
        mapping[STORE_OFFSET] = ord("s")
        append.resume_append()
        assert os.pwrite(append.remote_descriptor, b"r", STORE_OFFSET + 1) == 1
        os.fsync(append.remote_descriptor)
        assert append.outcome.result() == "ENOSPC"
        actual = get_outcome(mapping.flush), os.pread(append.remote_descriptor, 2, STORE_OFFSET)
        first_byte = os.pread(append.remote_descriptor, 1, LAST_PAGE_OFFSET)
        return ("ok", b"sr", b"x"), (*actual, first_byte)


run_reproducer(run_case)
