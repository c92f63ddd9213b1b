"""The write-back of a mapped page replaces a successfully appended record with zeros.

Trigger: an io_submit appends through the page cache at an outdated size, and waits for
its buffer. Meanwhile a mapping stores to each page of the file. An fstat follows the append.
Expected: the file ends with the records of both mounts.
Control: the mapping only loads from the pages.
"""

import mmap
import os

from support.cluster import start_cluster
from support.files import MIB, PAGE_BYTES, write_file
from support.misplaced_appends import BlockedAppend
from support.runner import IS_CONTROL, run_reproducer

FILE_BYTES = MIB + 1


def run_case():
    with start_cluster("--servers=1", "--mounts=3", "--rtt=60ms") as cluster:
        write_file(cluster.get_path(1, "file"), b"x" * FILE_BYTES)
        append = BlockedAppend(
            cluster, b"local", lambda descriptor: os.pwrite(descriptor, b"remote", FILE_BYTES)
        )
        mapping = mmap.mmap(append.descriptor, 0)
        mapping.madvise(mmap.MADV_WILLNEED)
        for offset in range(0, FILE_BYTES, PAGE_BYTES):
            assert mapping[offset] == ord("x")
            if not IS_CONTROL:
                mapping[offset] = ord("s")
        append.resume_append()
        assert append.outcome.result() == "ok"
        os.fstat(append.descriptor)
        os.fsync(append.descriptor)
        return b"remotelocal", os.pread(append.remote_descriptor, PAGE_BYTES, FILE_BYTES)


run_reproducer(run_case)
