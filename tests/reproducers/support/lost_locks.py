"""A process that keeps the descriptor of a lock that its mount has lost."""

import fcntl
import os
import time

from support.cluster import start_cluster
from support.files import write_file
from support.processes import require_within
from support.runner import IS_CONTROL


def start_lock_cluster():
    return start_cluster("--servers=1", "--sites=2", "--rtt=4ms", "--lease=3s", "-o", "busy_poll=0")


def hold_lock(path, locked_path):
    fcntl.flock(os.open(path, os.O_RDWR), fcntl.LOCK_EX)
    locked_path.touch()
    time.sleep(600)


def lose_lock(cluster):
    """Returns the path of the locked file on mount 0. With --control, the holder keeps its lock."""
    write_file(cluster.get_path(1, "lock"), b"x")
    locked_path = cluster.work_directory / "locked"
    cluster.start_caller(hold_lock, cluster.get_path(0, "lock"), locked_path)
    require_within(locked_path.exists)
    if not IS_CONTROL:
        cluster.partition_nodes("site-0")
        with open(cluster.get_path(1, "lock"), "r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
        cluster.heal_partitions()
        require_within(lambda: cluster.count_locks("lost"))
    return cluster.get_path(0, "lock")
