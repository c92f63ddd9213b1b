"""An ancestor's threads keep replacing each other beside a lost lock (bugs 3965 and 3966).

Trigger: the main thread of a parent exits, and each further thread starts the next one and exits.
Its child has closed the descriptor of the locked file, and repeats mkdir. One such parent has lost
the lock, and another has only its own descriptor.
Expected: EIO for the child of the first, and success for that of the second.
Control: the main threads stay.
"""

import _thread
import collections
import fcntl
import json
import os
import sys
import time

from support.files import LIBC, get_outcome, write_file
from support.lost_locks import start_lock_cluster
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

SYS_EXIT = 60
DURATION_SECONDS = 25
THREAD_SECONDS = float(next((word for word in sys.argv[1:] if word[0].isdigit()), 0.001))


def start_next_thread():
    time.sleep(THREAD_SECONDS)
    _thread.start_new_thread(start_next_thread, ())


def run_parent(cluster, name):
    os.setsid()
    descriptor = os.open(cluster.get_path(0, "lock"), os.O_RDWR if name == "holder" else 0)
    if name == "holder":
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        (cluster.work_directory / "locked").touch()
    if os.fork():
        start_next_thread()
        time.sleep(600) if IS_CONTROL else LIBC.syscall(SYS_EXIT, 0)
    os.close(descriptor)
    require_within((cluster.work_directory / "lost").exists, 90)
    deadline, counts = time.monotonic() + DURATION_SECONDS, collections.Counter()
    while time.monotonic() < deadline:
        counts[get_outcome(os.mkdir, cluster.get_path(0, f"{name}-{counts.total()}"))] += 1
    (cluster.work_directory / name).symlink_to(json.dumps(counts))


def run_case():
    with start_lock_cluster() as cluster:
        write_file(cluster.get_path(1, "lock"), b"x")
        cluster.start_caller(run_parent, cluster, "holder")
        require_within((cluster.work_directory / "locked").exists)
        cluster.partition_nodes("site-0")
        fcntl.flock(os.open(cluster.get_path(1, "lock"), os.O_RDWR), fcntl.LOCK_EX)
        cluster.heal_partitions()
        require_within(lambda: cluster.count_locks("lost"))
        cluster.start_caller(run_parent, cluster, "other")
        (cluster.work_directory / "lost").touch()
        paths = [cluster.work_directory / name for name in ("holder", "other")]
        require_within(lambda: all(path.is_symlink() for path in paths), DURATION_SECONDS + 40)
        counts = [json.loads(os.readlink(path)) for path in paths]
        print(counts)
        return [["EIO"], ["ok"]], list(map(list, counts))


run_reproducer(run_case)
