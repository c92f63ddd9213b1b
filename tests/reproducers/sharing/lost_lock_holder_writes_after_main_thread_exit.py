"""The holder of a lost lock gets no EIO, because its main thread has exited.

Trigger: a process takes a flock, starts a worker thread and ends its main thread, as pthread_exit
does. Its session expires, and another mount takes the lock and saves a state file.
Expected: the worker's write to the state file fails with EIO.
Control: the main thread joins the worker.
"""

import fcntl
import os
import threading

from support.cluster import start_cluster
from support.files import LIBC, get_outcome, read_file, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--lease=2s") as cluster:
        write_file(cluster.get_path(1, "lock"), b"")
        result_pipe, start_pipe = os.pipe(), os.pipe()

        def run_worker():
            os.write(result_pipe[1], b"x")
            os.read(start_pipe[0], 1)
            outcome = get_outcome(write_file, cluster.get_path(0, "state"), b"first holder")
            os.write(result_pipe[1], outcome.encode())

        def run_holder():
            fcntl.flock(os.open(cluster.get_path(0, "lock"), os.O_RDONLY), fcntl.LOCK_EX)
            worker = threading.Thread(target=run_worker)
            worker.start()
            if not IS_CONTROL:
                LIBC.pthread_exit(None)
            worker.join()

        cluster.start_caller(run_holder)
        os.read(result_pipe[0], 1)
        cluster.partition_nodes("mount-0")
        with open(cluster.get_path(1, "lock")) as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            write_file(cluster.get_path(1, "state"), b"second holder")
        cluster.heal_partitions()
        require_within(lambda: cluster.count_sessions(0) > 1)
        os.write(start_pipe[1], b"x")
        outcome = os.read(result_pipe[0], 100).decode()
        return ("EIO", b"second holder"), (outcome, read_file(cluster.get_path(1, "state")))


run_reproducer(run_case)
