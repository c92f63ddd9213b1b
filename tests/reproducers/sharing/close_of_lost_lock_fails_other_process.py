"""A process that never held a lock gets EIO while the holder of a lost lock closes its file.

Trigger: two unrelated processes have opened the same files, each by itself. One locks them, loses
the locks in an office cut, and closes them, as it should. The other is changing its own file.
Between the close and the RELEASE, every process with any descriptor of the file counts as a holder.

Expected: only the holder gets EIO.
With --control the holder keeps its descriptors. With --exited-opener it forks and exits instead of
closing them, as a daemon does, and the errors then last.
"""

import fcntl
import os
import sys
import time

from support.cluster import start_cluster
from support.files import get_outcome
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

LOCK_COUNT = 20


def open_lock_files(cluster):
    paths = (cluster.get_path(0, f"lock-{index}") for index in range(LOCK_COUNT))
    return [os.open(path, os.O_RDWR | os.O_CREAT) for path in paths]


def hold_locks(cluster):
    descriptors = open_lock_files(cluster)
    for descriptor in descriptors:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    (cluster.work_directory / "locked").touch()
    require_within((cluster.work_directory / "writing").exists, 60)
    if "--exited-opener" in sys.argv and os.fork() != 0:
        return
    if not IS_CONTROL and "--exited-opener" not in sys.argv:
        for descriptor in descriptors:
            time.sleep(0.05)
            get_outcome(os.close, descriptor)
    time.sleep(60)


def count_failed_writes(cluster):
    open_lock_files(cluster)
    descriptor = os.open(cluster.get_path(0, "unrelated"), os.O_WRONLY | os.O_CREAT)
    (cluster.work_directory / "writing").touch()
    error_count, deadline = 0, time.monotonic() + 3
    while time.monotonic() < deadline:
        error_count += get_outcome(os.pwrite, descriptor, b"x", 0) == "EIO"
    return min(error_count, 200)


def run_case():
    with start_cluster("--servers=1", "--sites=2", "--rtt=4ms", "--lease=3s") as cluster:
        cluster.start_caller(hold_locks, cluster)
        require_within((cluster.work_directory / "locked").exists)
        cluster.flush_mount(0)
        with open(cluster.get_path(1, "lock-0")) as lock_file:
            cluster.partition_nodes("site-0")
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        cluster.heal_partitions()
        require_within(lambda: cluster.count_locks("lost") == LOCK_COUNT)
        error_count = cluster.wait_for_caller(
            cluster.start_caller(count_failed_writes, cluster), 30
        )
        assert error_count not in (None, 255)
        return "0 failed writes", f"{error_count} failed writes"


run_reproducer(run_case)
