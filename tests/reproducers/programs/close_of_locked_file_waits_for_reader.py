"""The close of a read-only descriptor with a flock blocks on another process's page fault.

Trigger: a process of mount 0 holds a flock. Mount 1 appends to the file, and is then paused, so the
load of another process of mount 0 waits. The holder of the lock, which has read nothing, closes it.
Expected: the close returns, and so releases the lock, before mount 1 resumes.
Control: no other process loads from the file.
"""

import fcntl
import mmap
import os
import signal
import time

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, run_reproducer

TIMEOUT_SECONDS = 6


def run_case():
    with start_cluster("--servers=1") as cluster:
        path = cluster.get_path(0, "file")
        write_file(path, b"a")
        mapping = mmap.mmap(os.open(path, os.O_RDONLY), 1, prot=mmap.PROT_READ)

        def hold_lock():
            descriptor = os.open(path, os.O_RDONLY)
            fcntl.flock(descriptor, fcntl.LOCK_SH)
            time.sleep(3)
            os.close(descriptor)
            (cluster.work_directory / "closed").touch()

        process_id = cluster.start_caller(hold_lock)
        time.sleep(1)
        write_file(cluster.get_path(1, "file"), b"b", "ab")
        cluster.send_signal("mount-1", signal.SIGSTOP)
        reader_id = cluster.start_caller(lambda: 0 if IS_CONTROL else mapping[0])
        cluster.wait_for_caller(process_id, TIMEOUT_SECONDS)
        is_closed = (cluster.work_directory / "closed").exists()
        cluster.send_signal("mount-1", signal.SIGCONT)
        cluster.wait_for_caller(reader_id, 30)
        return "closed", "closed" if is_closed else "a blocked close"


run_reproducer(run_case)
