"""A process with a periodic signal never gets a lock that is released several times per second.

Trigger: no fault. Six workers on three mounts take a flock in turn, for 150 ms each, and then sleep
for 50 ms. Another process with a 100 ms timer and an SA_RESTART handler waits for the same lock.
Expected: it gets the lock within 25 s, because blocking calls are served in order of arrival.
Control: it has no timer.
"""

import fcntl
import os
import signal
import time

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, run_reproducer


def lock_repeatedly(path):
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        time.sleep(0.15)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        time.sleep(0.05)


def lock_once(path):
    descriptor = os.open(path, os.O_RDONLY)
    if not IS_CONTROL:
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.siginterrupt(signal.SIGALRM, False)
        signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
    fcntl.flock(descriptor, fcntl.LOCK_EX)


def run_case():
    with start_cluster("--servers=1", "--mounts=4", "-o", "busy_poll=0") as cluster:
        write_file(cluster.get_path(0, "lock"), b"")
        for index in range(6):
            cluster.start_caller(lock_repeatedly, cluster.get_path(index % 3, "lock"))
        time.sleep(3)
        caller_id = cluster.start_caller(lock_once, cluster.get_path(3, "lock"))
        return "exit_code=0", f"exit_code={cluster.wait_for_caller(caller_id, 25)}"


run_reproducer(run_case)
