"""A process with a periodic signal never gets a lock that nobody holds.

Trigger: no fault, one mount, 40 ms. A process has a 10 ms interval timer with an SA_RESTART
handler, and locks a file that another mount has created. With --control it has no timer. With
--nonblocking it passes LOCK_NB.

Expected: flock returns within 20 s.
"""

import fcntl
import os
import signal
import sys

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, run_reproducer


def lock_file(path):
    descriptor = os.open(path, os.O_RDONLY)
    if not IS_CONTROL:
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.siginterrupt(signal.SIGALRM, False)
        signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
    fcntl.flock(descriptor, fcntl.LOCK_EX | (fcntl.LOCK_NB if "--nonblocking" in sys.argv else 0))


def run_case():
    with start_cluster("--servers=1") as cluster:
        write_file(cluster.get_path(1, "lock"), b"")
        caller_id = cluster.start_caller(lock_file, cluster.get_path(0, "lock"))
        return "exit_code=0", f"exit_code={cluster.wait_for_caller(caller_id, 20)}"


run_reproducer(run_case)
