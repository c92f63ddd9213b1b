"""After an expiry without loss, a write under a new flock overwrites another mount's saved record.

Trigger: mount 1 has a log open, holds no lock, and is cut off. Mount 0 appends under flock and
saves. Mount 1 gets the lock in its new session, appends a header with RWF_APPEND, and writes its
body at the descriptor's offset.
Expected: the log holds the saved record, the header and the body.
Control: mount 1 is not cut off.
"""

import fcntl
import os

from support.cluster import start_cluster
from support.files import read_file
from support.runner import IS_CONTROL, run_reproducer

SAVED_RECORD = b"[a record that was saved]"


def append_under_lock(descriptor):
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.pwritev(descriptor, [b"header:"], -1, os.RWF_APPEND)
    os.write(descriptor, b"BODY")
    os.close(descriptor)


def run_round():
    with start_cluster("--servers=1", "--lease=3s") as cluster:
        path = cluster.get_path(0, "log")
        first = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        ready_pipe, start_pipe = os.pipe(), os.pipe()

        def run_second_writer():
            second = os.open(cluster.get_path(1, "log"), os.O_WRONLY)
            os.write(ready_pipe[1], b"x")
            os.read(start_pipe[0], 1)
            append_under_lock(second)

        caller_id = cluster.start_caller(run_second_writer)
        os.read(ready_pipe[0], 1)
        if not IS_CONTROL:
            cluster.partition_nodes("mount-1")
        fcntl.flock(first, fcntl.LOCK_EX)
        os.write(first, SAVED_RECORD)
        os.fsync(first)
        fcntl.flock(first, fcntl.LOCK_UN)
        os.write(start_pipe[1], b"x")
        cluster.heal_partitions()
        assert cluster.wait_for_caller(caller_id, 60) == 0
        return SAVED_RECORD + b"header:BODY", read_file(path)


def run_case():
    """The lock races with the new session's refresh of the open files."""
    for _ in range(5):
        expected, actual = run_round()
        if expected != actual:
            break
    return expected, actual


run_reproducer(run_case)
