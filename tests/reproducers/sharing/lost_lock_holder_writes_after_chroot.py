"""The holder of a lost lock gets no EIO after a chroot, and overwrites the next holder's file.

Trigger: a process takes a flock, and then calls chroot for a directory of the mount. With
--unshare it enters a new mount namespace instead. Its session expires, and another mount takes the
lock and saves a state file.
Expected: the first holder's write to the state file fails with EIO.
Control: the holder keeps its root directory and mount namespace.
"""

import fcntl
import os
import sys

from support.cluster import start_cluster
from support.files import LIBC, get_outcome, read_file, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

CLONE_NEWNS = 0x20000


def run_case():
    with start_cluster("--servers=1", "--lease=2s") as cluster:
        os.mkdir(cluster.get_path(1, "job"))
        write_file(cluster.get_path(1, "job/lock"), b"")
        result_pipe, start_pipe = os.pipe(), os.pipe()

        def run_holder():
            os.chdir(cluster.get_path(0, "job"))
            fcntl.flock(os.open("lock", os.O_RDONLY), fcntl.LOCK_EX)
            if not IS_CONTROL and "--unshare" in sys.argv:
                assert LIBC.unshare(CLONE_NEWNS) == 0
            elif not IS_CONTROL:
                os.chroot(".")
            os.write(result_pipe[1], b"x")
            os.read(start_pipe[0], 1)
            os.write(result_pipe[1], get_outcome(write_file, "state", b"first holder").encode())

        cluster.start_caller(run_holder)
        os.read(result_pipe[0], 1)
        cluster.partition_nodes("mount-0")
        with open(cluster.get_path(1, "job/lock")) as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            write_file(cluster.get_path(1, "job/state"), b"second holder")
        cluster.heal_partitions()
        require_within(lambda: cluster.count_sessions(0) > 1)
        os.write(start_pipe[1], b"x")
        outcome = os.read(result_pipe[0], 100).decode()
        return ("EIO", b"second holder"), (outcome, read_file(cluster.get_path(1, "job/state")))


run_reproducer(run_case)
