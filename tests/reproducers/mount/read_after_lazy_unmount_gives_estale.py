"""Every read of an open, named file fails with ESTALE after another mount has truncated it.

Trigger: the mount is detached lazily, and the reader is not dumpable. With --closed-root the mount
stays, but its root gets mode 0.
Expected: reads and SEEK_END show the smaller size.
Control: the mount stays attached and searchable.
"""

import os
import sys

from support.cluster import start_cluster
from support.files import LIBC, get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer

MNT_DETACH = 2
PR_SET_DUMPABLE = 4


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms") as cluster:
        write_file(cluster.get_path(1, "file"), b"x" * 9000)
        writer = os.open(cluster.get_path(1, "file"), os.O_WRONLY)
        reader = os.open(cluster.get_path(0, "file"), os.O_RDONLY)
        os.read(reader, 9000)
        if not IS_CONTROL and "--closed-root" in sys.argv:
            os.chmod(cluster.get_path(1), 0)
        elif not IS_CONTROL:
            assert LIBC.umount2(cluster.get_path(0).encode(), MNT_DETACH) == 0
        assert LIBC.prctl(PR_SET_DUMPABLE, 0, 0, 0, 0) == 0
        os.ftruncate(writer, 100)
        outcomes = [get_outcome(os.pread, reader, 9000, 0) for _ in range(2)]
        outcomes.append(get_outcome(os.lseek, reader, 0, os.SEEK_END))
        return (["ok"] * 3, 100), (outcomes, os.lseek(reader, 0, os.SEEK_CUR))


run_reproducer(run_case)
