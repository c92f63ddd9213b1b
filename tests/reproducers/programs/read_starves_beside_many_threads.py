"""A read of a growing file starves on a machine with many threads.

Trigger: no fault. Another mount appends to a file. On this mount, one process reads its end through
O_RDWR and two call lseek with SEEK_END. Idle threads make each scan of /proc slow.
Expected: no read outlasts MAX_STALL_COUNT appends that have each waited for a stalled recall.
Control: no process calls lseek.
"""

import ctypes
import mmap
import os
import random
import time

from support.cluster import start_cluster
from support.files import write_file
from support.processes import run_idle_threads
from support.runner import IS_CONTROL, make_outcome, run_reproducer

DURATION_SECONDS = 30
STALL_SECONDS = 1
MAX_STALL_COUNT = 12
FILE_COUNT = 4
IDLE_THREAD_COUNT = 2000
RECORD = b"r" * 24


def append_records(path, stall_count):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        start_time = time.monotonic()
        os.write(descriptor, RECORD)
        if time.monotonic() - start_time >= STALL_SECONDS:
            stall_count.value += 1
        time.sleep(random.random() * 0.002)


def seek_to_end(path):
    descriptor = os.open(path, os.O_RDWR)
    while True:
        os.lseek(descriptor, 0, os.SEEK_END)
        time.sleep(random.random() * 0.005)


def read_last_record(path, stall_count):
    descriptor = os.open(path, os.O_RDWR)
    while True:
        offset = os.fstat(descriptor).st_size - len(RECORD)
        stall_count.value = 0
        assert os.pread(descriptor, len(RECORD), offset) == RECORD
        stall_count.value = 0
        time.sleep(random.random() * 0.005)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=2ms") as cluster:
        cluster.start_caller(run_idle_threads, IDLE_THREAD_COUNT)
        stall_counts = {}
        for index in range(FILE_COUNT):
            path = cluster.get_path(0, f"file{index}")
            write_file(path, RECORD)
            stall_count = ctypes.c_long.from_buffer(mmap.mmap(-1, 8))
            cluster.start_caller(append_records, cluster.get_path(1, f"file{index}"), stall_count)
            for _ in range(0 if IS_CONTROL else 2):
                cluster.start_caller(seek_to_end, path)
            stall_counts[cluster.start_caller(read_last_record, path, stall_count)] = stall_count
        deadline = time.monotonic() + DURATION_SECONDS
        highest_count = 0
        while time.monotonic() < deadline and highest_count <= MAX_STALL_COUNT:
            for reader_id, stall_count in stall_counts.items():
                assert cluster.wait_for_caller(reader_id, 0.02) is None
                highest_count = max(highest_count, stall_count.value)
        expected = f"at most {MAX_STALL_COUNT} stalled appends during one read"
        return make_outcome(highest_count <= MAX_STALL_COUNT, expected, highest_count)


run_reproducer(run_case)
