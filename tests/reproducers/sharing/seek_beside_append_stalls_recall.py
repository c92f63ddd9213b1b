"""A recall stalls for over 5 s without any fault. With a short lease, the mount loses its locks.

Trigger: on one mount, five processes append to a file, call `fstat`, call `lseek(SEEK_END)`, read
it through an O_RDWR descriptor and load from a mapping. Another mount repeatedly opens the file.
Expected: each open takes a few round trips, and the first mount keeps its `flock` of another file.
Control: the same load without `lseek`, which holds the lock of the inode while it waits.
"""

import fcntl
import mmap
import os
import random
import time

from support.cluster import start_cluster
from support.files import get_outcome, write_file
from support.runner import IS_CONTROL, make_outcome, run_reproducer

LEASE_SECONDS = int(os.environ.get("LEASE_SECONDS", 3))
LOAD_SECONDS = 30
MAX_OPEN_SECONDS = 4.5


def repeat_call(function, *arguments):
    while True:
        function(*arguments)
        time.sleep(random.expovariate(300))


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms", f"--lease={LEASE_SECONDS}s") as cluster:
        path = cluster.get_path(0, "log")
        write_file(path, bytes(8))
        writer, reader = os.open(path, os.O_WRONLY | os.O_APPEND), os.open(path, os.O_RDWR)
        cluster.start_caller(repeat_call, os.write, writer, b"x")
        cluster.start_caller(repeat_call, os.fstat, reader)
        cluster.start_caller(repeat_call, os.pread, reader, 8, 0)
        cluster.start_caller(repeat_call, mmap.mmap(reader, 8).__getitem__, 0)
        if not IS_CONTROL:
            cluster.start_caller(repeat_call, os.lseek, os.open(path, os.O_RDONLY), 0, os.SEEK_END)
        holder = cluster.start_user_process(0)
        lock = holder.run_call(os.open, cluster.get_path(0, "lock"), os.O_CREAT)
        holder.run_call(fcntl.flock, lock, fcntl.LOCK_EX)
        other_lock = os.open(cluster.get_path(1, "lock"), os.O_RDONLY)
        deadline, max_seconds = time.monotonic() + LOAD_SECONDS, 0
        while max_seconds < MAX_OPEN_SECONDS and (start_time := time.monotonic()) < deadline:
            os.close(os.open(cluster.get_path(1, "log"), os.O_RDONLY))
            max_seconds = max(max_seconds, time.monotonic() - start_time)
            time.sleep(0.03)
        time.sleep(6)  # The expiry follows the first refused renewal by about one lease period.
        lock_outcome = get_outcome(fcntl.flock, other_lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        assert cluster.count_locks("reclaimed") == 0, "a session has expired"
        return make_outcome(
            max_seconds < MAX_OPEN_SECONDS and lock_outcome == "EAGAIN",
            f"opens below {MAX_OPEN_SECONDS} s, and EAGAIN from the other mount's flock",
            f"{max_seconds:.1f} s, and {lock_outcome}",
        )


run_reproducer(run_case)
