"""A lock waiter is overtaken while another process on its mount polls the lock with LOCK_NB.

Trigger: no fault. Processes on mounts 1 and 2 wait for a flock, 1 s apart, beside such a poller on
mount 1. The holder on mount 0 unlocks. This is repeated up to 10 times.
Expected: the waiters get the lock in order of arrival.
Control: nobody polls.
"""

import fcntl
import os
import random
import time

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.runner import IS_CONTROL, run_reproducer

MOUNT_INDEXES = [1, 2]


def record_lock(path, record_path, waiter_index):
    descriptor = os.open(path, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    write_file(record_path, bytes([waiter_index]), "ab")
    fcntl.flock(descriptor, fcntl.LOCK_UN)


def poll_lock(path):
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        try:
            return fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            time.sleep(random.uniform(0, 0.03))


def get_lock_order(cluster, name):
    record_path = cluster.work_directory / name
    holder = os.open(cluster.get_path(0, name), os.O_RDONLY | os.O_CREAT)
    fcntl.flock(holder, fcntl.LOCK_EX)
    caller_ids = []
    if not IS_CONTROL:
        cluster.start_caller(poll_lock, cluster.get_path(1, name))
    for waiter_index, mount_index in enumerate(MOUNT_INDEXES):
        path = cluster.get_path(mount_index, name)
        caller_ids.append(cluster.start_caller(record_lock, path, record_path, waiter_index))
        time.sleep(1)
    fcntl.flock(holder, fcntl.LOCK_UN)
    assert all(cluster.wait_for_caller(caller_id, 30) == 0 for caller_id in caller_ids)
    return list(read_file(record_path))


def run_case():
    with start_cluster("--servers=1", "--mounts=3", "-o", "busy_poll=0") as cluster:
        for round_index in range(10):
            order = get_lock_order(cluster, f"lock-{round_index}")
            if order != sorted(order):
                break
        return sorted(order), order


run_reproducer(run_case)
