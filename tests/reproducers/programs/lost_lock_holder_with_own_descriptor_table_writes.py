"""The holder of a lost lock gets no EIO, and overwrites the file of the next holder.

Trigger: the locking thread has its own descriptor table, from unshare(CLONE_FILES).
Expected: its write to the state file fails with EIO.
Control: it shares the table of the main thread.
"""

import fcntl
import os
import threading

from support.cluster import start_cluster
from support.files import LIBC, get_outcome, read_file, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

CLONE_FILES = 0x400


def run_case():
    with start_cluster("--servers=1", "--lease=2s") as cluster:
        os.mkdir(cluster.get_path(1, "job"))
        write_file(cluster.get_path(1, "job/lock"), b"")
        result_pipe, start_pipe = os.pipe(), os.pipe()

        def run_holder():
            assert IS_CONTROL or LIBC.unshare(CLONE_FILES) == 0
            fcntl.flock(os.open(cluster.get_path(0, "job/lock"), os.O_RDONLY), fcntl.LOCK_EX)
            os.write(result_pipe[1], b"x")
            os.read(start_pipe[0], 1)
            outcome = get_outcome(write_file, cluster.get_path(0, "job/state"), b"first holder")
            os.write(result_pipe[1], outcome.encode())

        def run_holder_thread():
            thread = threading.Thread(target=run_holder)
            thread.start()
            thread.join()

        cluster.start_caller(run_holder_thread)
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
