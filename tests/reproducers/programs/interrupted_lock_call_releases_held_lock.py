"""An interrupted fcntl lock call releases a lock that another thread of its process holds.

Trigger: the last writer of a file is paused for less than its lease. One thread requests a read
lock through an O_RDWR descriptor, and waits for the file's size. A second thread gets a read lock
through an O_RDONLY descriptor. A handled signal then interrupts the first thread.
Expected: another mount is refused a write lock, because nobody has unlocked or closed the file.
Control: no signal is sent.
"""

import fcntl
import os
import signal
import struct
import threading
import time

from support.cluster import start_cluster
from support.files import LIBC, get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer

READ_LOCK = struct.pack("hhqqi4x", fcntl.F_RDLCK, os.SEEK_SET, 0, 0, 0)


def run_case():
    with start_cluster("--servers=1") as cluster:
        paths = [cluster.get_path(index, "file") for index in range(2)]
        write_file(paths[0], b"data")
        writable, read_only = os.open(paths[0], os.O_RDWR), os.open(paths[0], os.O_RDONLY)
        remote = os.open(paths[1], os.O_WRONLY)
        os.write(remote, b"more data")
        os.fsync(remote)
        cluster.send_signal("mount-1", signal.SIGSTOP)
        signal.signal(signal.SIGUSR1, lambda *_: None)
        thread = threading.Thread(target=LIBC.fcntl, args=(writable, fcntl.F_SETLKW, READ_LOCK))
        thread.start()
        time.sleep(1)
        fcntl.lockf(read_only, fcntl.LOCK_SH)
        if not IS_CONTROL and thread.is_alive():
            signal.pthread_kill(thread.ident, signal.SIGUSR1)
        time.sleep(1)
        cluster.send_signal("mount-1", signal.SIGCONT)
        thread.join()
        return "EAGAIN", get_outcome(fcntl.lockf, remote, fcntl.LOCK_EX | fcntl.LOCK_NB)


run_reproducer(run_case)
