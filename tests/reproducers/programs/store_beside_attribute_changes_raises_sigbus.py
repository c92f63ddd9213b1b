"""A store to a file that only grows raises SIGBUS beside attribute changes.

Trigger: no fault, a root daemon, traceable callers. Another mount appends to a file. On this mount,
two processes extend it with pwrite, two call fchmod, futimens, fsetxattr and lseek in random order,
and three store to the last written byte through mappings. It is a race.
Expected: every store succeeds.
Control: no process calls fsetxattr.
"""

import ctypes
import mmap
import os
import random
import signal
import time

from support.cluster import start_cluster
from support.files import LIBC, write_file
from support.runner import IS_CONTROL, run_reproducer

DURATION_SECONDS = 60
FILE_COUNT = 6
GAP_BYTES = 160


def append_records(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(descriptor, b"r" * 24)
        os.fsync(descriptor)
        time.sleep(random.random() * 0.02)


def write_beyond_end(path, written_offset):
    descriptor = os.open(path, os.O_RDWR)
    while True:
        offset = written_offset.value + GAP_BYTES
        assert os.pwrite(descriptor, b"w", offset) == 1
        written_offset.value = max(written_offset.value, offset)
        time.sleep(random.random() * 0.02)


def change_attributes(path):
    descriptor = os.open(path, os.O_RDWR)
    calls = [
        lambda: os.fchmod(descriptor, 0o644),
        lambda: os.utime(descriptor),
        lambda: os.lseek(descriptor, 0, os.SEEK_END),
        lambda: os.lseek(descriptor, 0, os.SEEK_HOLE),
    ]
    if not IS_CONTROL:
        calls.append(lambda: os.setxattr(descriptor, "user.name", b"value"))
    while True:
        random.choice(calls)()
        time.sleep(random.random() * 0.01)


def store_to_written_byte(path, written_offset):
    # Unlike mmap.mmap, the system call can map a range beyond the end of the file.
    LIBC.mmap.restype = ctypes.c_long
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    arguments = (0, 1 << 26, protection, mmap.MAP_SHARED, os.open(path, os.O_RDWR), 0)
    address = LIBC.mmap(*map(ctypes.c_long, arguments))
    while True:
        ctypes.memset(address + written_offset.value, ord("s"), 1)
        time.sleep(random.random() * 0.005)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=2ms") as cluster:
        caller_ids = []
        for index in range(FILE_COUNT):
            path = cluster.get_path(0, f"file{index}")
            write_file(path, b"w")
            written_offset = ctypes.c_long.from_buffer(mmap.mmap(-1, 8))
            cluster.start_caller(append_records, cluster.get_path(1, f"file{index}"))
            for _ in range(2):
                cluster.start_caller(write_beyond_end, path, written_offset)
                cluster.start_caller(change_attributes, path)
            for _ in range(3):
                caller_ids.append(cluster.start_caller(store_to_written_byte, path, written_offset))
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            for caller_id in caller_ids:
                if exit_code := cluster.wait_for_caller(caller_id, 0.01):
                    assert exit_code == -signal.SIGBUS, exit_code
                    return "no signal", "SIGBUS"
        return "no signal", "no signal"


run_reproducer(run_case)
