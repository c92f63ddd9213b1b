"""A process that holds a lost lock through a mapping overwrites the next holder's saved data.

Trigger: a thread opens, locks and maps a file, closes the descriptor and exits. An unrelated
process of the mount has that file open for reading. The mount is cut off beyond its lease, and
another mount takes the lock and saves the protected file. Then the first process writes that file.
Expected: each change by a process with a mapping of the lost lock's descriptor fails with EIO
(docs/processes.md#lost-locks).
With --control, the thread keeps running.
"""

import ctypes
import fcntl
import mmap
import os
import threading
import time

from support.cluster import start_cluster
from support.files import LIBC, get_outcome, read_file, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer


def lock_through_mapping(path, signal_directory):
    descriptor = os.open(path, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    LIBC.mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    os.close(descriptor)
    (signal_directory / "started").touch()
    if IS_CONTROL:
        time.sleep(600)


def run_holder(directory, signal_directory):
    arguments = (f"{directory}/lock", signal_directory)
    threading.Thread(target=lock_through_mapping, args=arguments).start()
    require_within((signal_directory / "resumed").exists)
    print("write:", get_outcome(write_file, f"{directory}/data", b"old"))


def run_case():
    with start_cluster("--servers=1", "--sites=2", "--lease=3s", "-o", "busy_poll=0") as cluster:
        signal_directory = cluster.work_directory
        for name in ("lock", "data"):
            write_file(cluster.get_path(1, name), b"x")
        holder_id = cluster.start_caller(run_holder, cluster.get_path(0), signal_directory)
        require_within((signal_directory / "started").exists)
        with open(cluster.get_path(0, "lock"), "rb") as lock_file:
            cluster.start_process("sleep", 600, stdin=lock_file)
        cluster.partition_nodes("site-0")
        fcntl.flock(os.open(cluster.get_path(1, "lock"), os.O_RDONLY), fcntl.LOCK_EX)
        write_file(cluster.get_path(1, "data"), b"new")
        cluster.heal_partitions()
        require_within(lambda: cluster.count_locks("lost"), description="the loss of the lock")
        (signal_directory / "resumed").touch()
        assert cluster.wait_for_caller(holder_id, 20) == 0
        return b"new", read_file(cluster.get_path(1, "data"))


run_reproducer(run_case)
