"""A process that waits for a lock on the holder's mount is served after later waiters elsewhere.

Trigger: no fault. A process on mount 0 holds a flock. Three processes wait for it, 1 s apart: the
first on mount 0, the others on mounts 1 and 2. The holder then unlocks.
Expected: they get the lock in order of arrival, as docs/internals/file-locks.md states.
Control: the first waiter is on mount 3.
"""

import fcntl
import os
import time

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.runner import IS_CONTROL, run_reproducer


def record_lock(path, record_path, waiter_index):
    fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX)
    write_file(record_path, bytes([waiter_index]), "ab")


def run_case():
    with start_cluster("--servers=1", "--mounts=4", "--rtt=2ms", "-o", "busy_poll=0") as cluster:
        record_path = cluster.work_directory / "order"
        holder = os.open(cluster.get_path(0, "lock"), os.O_RDONLY | os.O_CREAT)
        fcntl.flock(holder, fcntl.LOCK_EX)
        caller_ids = []
        for waiter_index, mount_index in enumerate([3 if IS_CONTROL else 0, 1, 2]):
            path = cluster.get_path(mount_index, "lock")
            caller_ids.append(cluster.start_caller(record_lock, path, record_path, waiter_index))
            time.sleep(1)
        fcntl.flock(holder, fcntl.LOCK_UN)
        assert [cluster.wait_for_caller(caller_id, 30) for caller_id in caller_ids] == [0, 0, 0]
        return [0, 1, 2], list(read_file(record_path))


run_reproducer(run_case)
