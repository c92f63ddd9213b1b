"""A signal does not interrupt F_SETLKW, because another thread has locked an unrelated file.

Trigger: the office of a log's last writer is cut off. One thread requests a lock on that log, and
waits for its size. A second thread locks and unlocks another file. The first then gets a signal.
Expected: the handled signal ends the call within 8 s.
Control: the second thread takes no lock.
"""

import fcntl
import os
import signal
import struct
import threading
import time

from support.cluster import start_cluster
from support.files import LIBC, write_file
from support.runner import IS_CONTROL, run_reproducer

TIMEOUT_SECONDS = 8
WRITE_LOCK = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)


def lock_and_unlock_file(descriptor):
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    fcntl.lockf(descriptor, fcntl.LOCK_UN)


def run_case():
    with start_cluster("--servers=1", "--sites=2", "-o", "busy_poll=0") as cluster:
        write_file(cluster.get_path(1, "log"), b"a")
        other_descriptor = os.open(cluster.get_path(0, "other"), os.O_CREAT | os.O_WRONLY)
        descriptor = os.open(cluster.get_path(0, "log"), os.O_WRONLY | os.O_APPEND)
        lock_and_unlock_file(other_descriptor)
        lock_and_unlock_file(descriptor)
        write_file(cluster.get_path(1, "log"), b"b", "ab")
        cluster.partition_nodes("site-1")
        signal.signal(signal.SIGUSR1, lambda *_: None)
        thread = threading.Thread(target=LIBC.fcntl, args=(descriptor, fcntl.F_SETLKW, WRITE_LOCK))
        thread.start()
        time.sleep(1)
        if not IS_CONTROL:
            lock_and_unlock_file(other_descriptor)
        if thread.is_alive():
            signal.pthread_kill(thread.ident, signal.SIGUSR1)
        thread.join(TIMEOUT_SECONDS)
        return "returned", "blocked" if thread.is_alive() else "returned"


run_reproducer(run_case)
