"""A `link` beside page faults stalls a recall for 5 s. With a short lease, the mount loses its
locks.

Trigger: no fault. One mount adds and removes a hard link of a file, while another process loads
from a shared mapping of it. A second mount repeatedly reads the file.
Expected: each read takes less than 4.5 s, and the first mount keeps its `flock` of another file.
Control: the same links and the same mapping, but no repeated loads.
With --capabilities the first mount reads, sets and removes the file's capabilities instead.
"""

import fcntl
import mmap
import os
import struct
import sys
import time

from support.cluster import start_cluster
from support.files import get_outcome, read_file, write_file
from support.runner import IS_CONTROL, make_outcome, run_reproducer

LEASE_SECONDS = int(os.environ.get("LEASE_SECONDS", 3))
LOAD_SECONDS = 30
MAX_READ_SECONDS = 4.5
VFS_CAP_REVISION_2 = 0x02000000


def repeat_call(function, *arguments):
    while True:
        function(*arguments)
        time.sleep(0.001)


def add_and_remove_link(path):
    os.link(path, path + ".link")
    os.unlink(path + ".link")


def set_and_remove_capabilities(path):
    get_outcome(os.getxattr, path, "security.capability")
    os.setxattr(path, "security.capability", struct.pack("<5I", VFS_CAP_REVISION_2, 1, 0, 0, 0))

    os.removexattr(path, "security.capability")


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms", f"--lease={LEASE_SECONDS}s") as cluster:
        write_file(path := cluster.get_path(0, "file"), bytes(8))
        holder = cluster.start_user_process(0)
        lock = holder.run_call(os.open, cluster.get_path(0, "lock"), os.O_CREAT)
        holder.run_call(fcntl.flock, lock, fcntl.LOCK_EX)
        other_lock = os.open(cluster.get_path(1, "lock"), os.O_RDONLY)
        mapping = mmap.mmap(os.open(path, os.O_RDWR), 8)
        assert mapping[0] == 0
        if not IS_CONTROL:
            cluster.start_caller(repeat_call, mapping.__getitem__, 0)
        has_capabilities = "--capabilities" in sys.argv
        change_file = set_and_remove_capabilities if has_capabilities else add_and_remove_link
        cluster.start_caller(repeat_call, change_file, path)
        deadline, max_seconds = time.monotonic() + LOAD_SECONDS, 0
        while max_seconds < MAX_READ_SECONDS and (start_time := time.monotonic()) < deadline:
            read_file(cluster.get_path(1, "file"))
            max_seconds = max(max_seconds, time.monotonic() - start_time)
            time.sleep(0.03)
        time.sleep(6)  # The expiry follows the first refused renewal by about one lease period.
        lock_outcome = get_outcome(fcntl.flock, other_lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        assert cluster.count_locks("reclaimed") == 0, "a session has expired"
        return make_outcome(
            max_seconds < MAX_READ_SECONDS and lock_outcome == "EAGAIN",
            f"reads below {MAX_READ_SECONDS} s, and EAGAIN from the other mount's flock",
            f"{max_seconds:.1f} s, and {lock_outcome}",
        )


run_reproducer(run_case)
