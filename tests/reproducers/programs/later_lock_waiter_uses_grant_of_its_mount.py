"""A lock waiter overtakes earlier ones, because a process on its mount held the lock briefly.

Trigger: no fault. Five processes wait for a flock, 1 s apart, on mounts 1, 2, 1, 0 and 2. The
holder on mount 0 unlocks, and each waiter unlocks as soon as it has the lock.
Expected: they get the lock in order of arrival.
Control: each holds the lock for 0.3 s, so its mount receives a recall first.
"""

import fcntl
import os
import time

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

MOUNT_INDEXES = [1, 2, 1, 0, 2]


def record_lock(path, record_path, waiter_index):
    descriptor = os.open(path, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    write_file(record_path, bytes([waiter_index]), "ab")
    if IS_CONTROL:
        time.sleep(0.3)
    fcntl.flock(descriptor, fcntl.LOCK_UN)


def is_waiting_for_lock(process_id):
    """The second argument of no other call of record_lock is LOCK_EX."""
    return read_file(f"/proc/{process_id}/syscall").decode().split()[2:3] == [hex(fcntl.LOCK_EX)]


def get_lock_order(cluster, name):
    record_path = cluster.work_directory / name
    holder = os.open(cluster.get_path(0, name), os.O_RDONLY | os.O_CREAT)
    fcntl.flock(holder, fcntl.LOCK_EX)
    caller_ids = []
    for waiter_index, mount_index in enumerate(MOUNT_INDEXES):
        path = cluster.get_path(mount_index, name)
        caller_ids.append(cluster.start_caller(record_lock, path, record_path, waiter_index))
        # Its open can take longer than the interval.
        require_within(lambda: is_waiting_for_lock(caller_ids[-1]))
        time.sleep(1)
    fcntl.flock(holder, fcntl.LOCK_UN)
    assert all(cluster.wait_for_caller(caller_id, 30) == 0 for caller_id in caller_ids)
    return list(read_file(record_path))


def run_case():
    with start_cluster("--servers=1", "--mounts=3", "-o", "busy_poll=0") as cluster:
        for round_index in range(4):
            order = get_lock_order(cluster, f"lock-{round_index}")
            if order != sorted(order):
                break
        return sorted(order), order


run_reproducer(run_case)
