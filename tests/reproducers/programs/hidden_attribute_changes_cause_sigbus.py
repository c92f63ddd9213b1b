"""An access to the end of a growing file fails beside the attribute changes of hidden callers.

Trigger: no fault. The callers are outside the PID namespace of their daemon. Another mount appends
to a file. On this mount, one process extends it with pwrite, two call fchmod, futimens, fsetxattr
and lseek in random order, and two store to the last written byte through mappings. It is a race.
Expected: no pwrite fails with EIO, and no store raises SIGBUS.
Control: the callers are in the PID namespace of the daemon.
"""

import ctypes
import errno
import mmap
import os
import random
import signal
import time

from support.cluster import start_cluster
from support.files import LIBC, get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer

DURATION_SECONDS = 20
FILE_COUNT = 3
GAP_BYTES = 160
FAILURES_BY_EXIT_CODE = {errno.EIO: "EIO", -signal.SIGBUS: "SIGBUS"}


def append_records(stop_flag, path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while not stop_flag[0]:
        get_outcome(os.write, descriptor, b"r" * 24)
        get_outcome(os.fsync, descriptor)
        time.sleep(random.random() * 0.02)


def write_beyond_end(stop_flag, path, written_offset):
    descriptor = os.open(path, os.O_RDWR)
    while not stop_flag[0]:
        outcome = get_outcome(os.pwrite, descriptor, b"w", written_offset.value + GAP_BYTES)
        if outcome == "EIO":
            return errno.EIO
        if outcome == "ok":  # ESTALE is bug 386.
            written_offset.value += GAP_BYTES
        time.sleep(random.random() * 0.01)
    return 0


def change_attributes(stop_flag, path):
    descriptor = os.open(path, os.O_RDWR)
    calls = [
        (os.fchmod, descriptor, 0o644),
        (os.utime, descriptor),
        (os.lseek, descriptor, 0, os.SEEK_END),
        (os.setxattr, descriptor, "user.name", b"value"),
    ]
    while not stop_flag[0]:
        get_outcome(*random.choice(calls))
        time.sleep(random.random() * 0.01)


def store_to_written_byte(stop_flag, path, written_offset):
    # Unlike mmap.mmap, the system call can map a range beyond the end of the file.
    LIBC.mmap.restype = ctypes.c_long
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    arguments = (0, 1 << 26, protection, mmap.MAP_SHARED, os.open(path, os.O_RDWR), 0)
    address = LIBC.mmap(*map(ctypes.c_long, arguments))
    while not stop_flag[0]:
        ctypes.memset(address + written_offset.value, ord("s"), 1)
        time.sleep(random.random() * 0.005)


def wait_for_failure(cluster):
    deadline = time.monotonic() + DURATION_SECONDS
    while cluster.caller_ids and time.monotonic() < deadline:
        for caller_id in list(cluster.caller_ids):
            if failure := FAILURES_BY_EXIT_CODE.get(cluster.wait_for_caller(caller_id, 0.01)):
                return failure
    return "no failure"


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=2ms", "-o", "busy_poll=0") as cluster:
        if not IS_CONTROL:
            cluster.command_lines["mount-0"][:0] = ["unshare", "--pid", "--kill-child"]
            cluster.restart_node("mount-0")
        stop_flag = mmap.mmap(-1, 1)
        for index in range(FILE_COUNT):
            write_file(cluster.get_path(0, index), b"w")
        for index in range(FILE_COUNT):
            path = cluster.get_path(0, index)
            written_offset = ctypes.c_long.from_buffer(mmap.mmap(-1, 8))
            cluster.start_caller(append_records, stop_flag, cluster.get_path(1, index))
            cluster.start_caller(write_beyond_end, stop_flag, path, written_offset)
            for _ in range(2):
                cluster.start_caller(change_attributes, stop_flag, path)
                cluster.start_caller(store_to_written_byte, stop_flag, path, written_offset)
        result = wait_for_failure(cluster)
        # The watchdog dies with the daemon's PID namespace, so no call may be waiting; see bug 117.
        stop_flag[0] = 1
        deadline = time.monotonic() + 90
        for caller_id in list(cluster.caller_ids):
            cluster.wait_for_caller(caller_id, deadline - time.monotonic())
        return "no failure", result


run_reproducer(run_case)
