"""A process gets EIO for unrelated files after an expiry, although its flock had not returned.

Trigger: a process has locked and unlocked a log, which another mount then changes. Its mount is
cut off beyond the lease, without unsaved changes, and the process calls flock during the cut.
Expected: after the cut, flock, a write and an unrelated create succeed.
Control: the process has not locked the log before, so its mount cannot grant the lock alone.
"""

import fcntl
import os
import threading
import time

from support.cluster import start_cluster
from support.files import get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--lease=4s") as cluster:
        descriptor = os.open(cluster.get_path(0, "log"), os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        with open(cluster.get_path(1, "log")) as file:
            fcntl.flock(file, fcntl.LOCK_EX)
        if not IS_CONTROL:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        write_file(cluster.get_path(1, "log"), b"record\n", "ab")
        os.utime(cluster.get_path(1, "log"))
        cluster.flush_mount(0)
        cluster.partition_nodes("mount-0")
        timer = threading.Timer(8, cluster.heal_partitions)
        timer.start()
        start_time = time.monotonic()
        outcomes = [get_outcome(fcntl.flock, descriptor, fcntl.LOCK_EX)]
        assert time.monotonic() > start_time + 7, "flock has returned before the expiry"
        outcomes.append(get_outcome(os.write, descriptor, b"record\n"))
        outcomes.append(get_outcome(write_file, cluster.get_path(0, "unrelated"), b"data"))
        assert cluster.count_locks("reclaimed") == 0, "the waiting call has counted as a lock"
        return ["ok"] * 3, outcomes


run_reproducer(run_case)
