"""A read returns zeros beyond the end of a file, after another mount's truncation has returned.

Trigger: the daemon has no root, its mount is detached lazily, and the reader is not dumpable.
Other processes call fstat on the file.
Expected: each read returns the remaining data, or fails with ESTALE.
Control: the mount stays attached.
"""

import errno
import os

from support.cluster import start_cluster
from support.files import LIBC, PAGE_BYTES, get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import forbid_tracing

MNT_DETACH = 2
ROUND_COUNT = 10


def stat_repeatedly(descriptor):
    while True:
        get_outcome(os.fstat, descriptor)


def run_case():
    with start_cluster("--servers=1", "--rtt=2ms") as cluster:
        forbid_tracing()
        write_file(cluster.get_path(1, "file"), b"x" * PAGE_BYTES)
        writer = os.open(cluster.get_path(1, "file"), os.O_WRONLY)
        reader = os.open(cluster.get_path(0, "file"), os.O_RDONLY)
        if not IS_CONTROL:
            assert LIBC.umount2(cluster.get_path(0).encode(), MNT_DETACH) == 0
        for _ in range(3):
            cluster.start_caller(stat_repeatedly, reader)
        wrong_read_count = 0
        for _ in range(ROUND_COUNT):
            os.pwrite(writer, b"x" * 3 * PAGE_BYTES, 0)
            get_outcome(os.pread, reader, 3 * PAGE_BYTES, 0)
            os.ftruncate(writer, PAGE_BYTES)
            try:
                wrong_read_count += os.pread(reader, 3 * PAGE_BYTES, 0) != b"x" * PAGE_BYTES
            except OSError as error:
                assert error.errno == errno.ESTALE and not IS_CONTROL
        return {"wrong_read_count": 0}, {"wrong_read_count": wrong_read_count}


run_reproducer(run_case, is_unprivileged=True)
