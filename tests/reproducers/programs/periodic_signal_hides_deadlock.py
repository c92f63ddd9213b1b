"""A cycle of fcntl locks across mounts blocks without EDEADLK if its processes have timers.

Trigger: no fault. Three processes, two on mount 0 and one on mount 1, each hold one byte and wait
for that of the next. Each has a 100 ms interval timer with an SA_RESTART handler.
Expected: one call fails with EDEADLK, and all processes exit within 20 s.
Control: they have no timer.
"""

import errno
import fcntl
import multiprocessing
import os
import signal
import time

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, make_outcome, run_reproducer

MOUNT_INDEXES = [0, 0, 1]


def lock_two_bytes(path, offset, barrier):
    descriptor = os.open(path, os.O_WRONLY)
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, offset)
    barrier.wait()
    if not IS_CONTROL:
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.siginterrupt(signal.SIGALRM, False)
        signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, (offset + 1) % len(MOUNT_INDEXES))
    except OSError as error:
        return error.errno
    return 0


def run_case():
    with start_cluster("--servers=1", "--rtt=60ms", "-o", "busy_poll=0") as cluster:
        write_file(cluster.get_path(0, "lock"), b"")
        barrier = multiprocessing.Barrier(len(MOUNT_INDEXES))
        caller_ids = [
            cluster.start_caller(lock_two_bytes, cluster.get_path(index, "lock"), offset, barrier)
            for offset, index in enumerate(MOUNT_INDEXES)
        ]
        deadline = time.monotonic() + 20
        exit_codes = [
            cluster.wait_for_caller(caller_id, deadline - time.monotonic())
            for caller_id in caller_ids
        ]
        return make_outcome(errno.EDEADLK in exit_codes, "EDEADLK", f"{exit_codes=}")


run_reproducer(run_case)
