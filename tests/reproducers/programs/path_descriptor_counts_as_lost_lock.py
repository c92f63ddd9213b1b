"""A process that never held a lock gets EIO for each change, because another process lost one.

Trigger: it has an O_PATH descriptor of the lock file, which can never hold a lock.
Expected: its write to an unrelated file succeeds.
Control: the descriptor is O_RDONLY.
"""

import fcntl
import os
import signal

from support.cluster import start_cluster
from support.files import get_outcome, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer


def hold_lock(path, ready_descriptor):
    fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX)
    os.write(ready_descriptor, b"x")
    signal.pause()


def run_case():
    with start_cluster("--servers=1", "--lease=2s") as cluster:
        write_file(cluster.get_path(1, "lock"), b"")
        ready_pipe = os.pipe()
        cluster.start_caller(hold_lock, cluster.get_path(0, "lock"), ready_pipe[1])
        os.read(ready_pipe[0], 1)
        cluster.partition_nodes("mount-0")
        with open(cluster.get_path(1, "lock")) as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        cluster.heal_partitions()
        require_within(lambda: cluster.count_sessions(0) > 1)
        os.open(cluster.get_path(0, "lock"), os.O_RDONLY if IS_CONTROL else os.O_PATH)
        return "ok", get_outcome(write_file, cluster.get_path(0, "unrelated"), b"x")


run_reproducer(run_case)
