"""flock with LOCK_NB blocks on an unlocked file, and a handled signal does not end the wait.

Trigger: mount 0 has a file open. Mount 1 appends to it, closes it and is then paused. It never had
a lock. Mount 0 calls flock with LOCK_NB, under a timeout of 1 s from alarm, as `flock -w` sets one.
Expected: the call returns before mount 1 resumes.
Control: mount 1 is paused without having appended.
"""

import fcntl
import os
import signal

from support.cluster import start_cluster
from support.files import get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer

TIMEOUT_SECONDS = 8


def lock_file(descriptor):
    signal.signal(signal.SIGALRM, lambda *_: os._exit(0))
    signal.alarm(1)
    get_outcome(fcntl.flock, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)


def run_case():
    with start_cluster("--servers=1") as cluster:
        write_file(cluster.get_path(0, "file"), b"a")
        descriptor = os.open(cluster.get_path(0, "file"), os.O_RDONLY)
        if not IS_CONTROL:
            write_file(cluster.get_path(1, "file"), b"b", "ab")
        cluster.send_signal("mount-1", signal.SIGSTOP)
        process_id = cluster.start_caller(lock_file, descriptor)
        exit_code = cluster.wait_for_caller(process_id, TIMEOUT_SECONDS)
        return "returned", "blocked" if exit_code is None else "returned"


run_reproducer(run_case)
