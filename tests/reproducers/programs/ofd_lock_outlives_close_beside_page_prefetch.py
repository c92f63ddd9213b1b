"""An open file description lock outlives its close while a read-ahead of one page waits.

Trigger: a process takes a read lock with F_OFD_SETLK. During a short cut, it prefetches one page
with posix_fadvise and closes the file. In a second round, a thread that has exited has prefetched.
Expected: a write lock through another descriptor on that mount is granted.
Control: the prefetch has 16 pages.
"""

import fcntl
import mmap
import os
import struct
import threading

from support.cluster import start_cluster
from support.files import MIB, get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer

PREFETCH_BYTES = mmap.PAGESIZE * (16 if IS_CONTROL else 1)


def set_lock(descriptor, lock_type):
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, struct.pack("hhqqi", lock_type, 0, 0, 0, 0))


def lock_after_close(cluster, name):
    path = f"{name}/{name}"  # The mount would prefetch the siblings of a file.
    os.mkdir(cluster.get_path(1, name))
    write_file(cluster.get_path(1, path), os.urandom(8 * MIB))
    cluster.flush_mount(1)
    writer = os.open(cluster.get_path(0, path), os.O_WRONLY)
    reader = os.open(cluster.get_path(0, path), os.O_RDONLY)
    set_lock(writer, fcntl.F_WRLCK)  # The mount keeps the lease of the lock.
    set_lock(writer, fcntl.F_UNLCK)
    set_lock(reader, fcntl.F_RDLCK)
    cluster.partition_nodes("site-0")
    prefetcher = threading.Thread(
        target=os.posix_fadvise, args=(reader, 6 * MIB, PREFETCH_BYTES, os.POSIX_FADV_WILLNEED)
    )
    if name == "closer":
        prefetcher.run()
    else:
        prefetcher.start()
        prefetcher.join()
    os.close(reader)
    outcome = get_outcome(set_lock, writer, fcntl.F_WRLCK)
    cluster.heal_partitions()
    os.close(writer)
    return outcome


def run_case():
    with start_cluster(
        "--servers=1", "--sites=2", "--edges=0", "--rtt=2ms", "--lease=60s", "-o", "busy_poll=0"
    ) as cluster:
        return ["ok", "ok"], [lock_after_close(cluster, name) for name in ("closer", "thread")]


run_reproducer(run_case)
