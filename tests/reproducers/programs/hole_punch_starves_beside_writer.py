"""A hole punch never returns while another mount overwrites a disjoint range of the file.

Trigger: no fault. A process reads 64 scattered records through an O_RDWR descriptor, without any
mapping, and then punches their range. The daemon first downloads each of their blocks again, one
per round trip. With memory_limit=100MiB it never has all of them; the default takes 3 s.
Expected: fallocate returns within 30 s.
Control: the process reads only one record.
"""

import os
import time

from support.cluster import start_cluster
from support.files import FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, KIB, MIB
from support.files import allocate_range, write_random_file
from support.runner import IS_CONTROL, run_reproducer

RECORD_COUNT = 64
RECORD_DISTANCE_BYTES = 512 * KIB
HOLE_BYTES = RECORD_COUNT * RECORD_DISTANCE_BYTES
TIMEOUT_SECONDS = 30


def overwrite_last_block(path):
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        os.pwrite(descriptor, os.urandom(100), HOLE_BYTES + MIB - 100)
        time.sleep(0.02)


def run_case():
    with start_cluster("--servers=1", "--rtt=60ms", "-o", "memory_limit=100MiB") as cluster:
        write_random_file(cluster.get_path(1, "file"), HOLE_BYTES + MIB)
        descriptor = os.open(cluster.get_path(0, "file"), os.O_RDWR)
        for index in range(1 if IS_CONTROL else RECORD_COUNT):
            os.pread(descriptor, 100, index * 37 % RECORD_COUNT * RECORD_DISTANCE_BYTES)
        cluster.start_caller(overwrite_last_block, cluster.get_path(1, "file"))
        time.sleep(1)
        mode, start_time = FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, time.monotonic()
        caller_id = cluster.start_caller(allocate_range, descriptor, mode, 0, HOLE_BYTES)
        exit_code = cluster.wait_for_caller(caller_id, TIMEOUT_SECONDS)
        assert exit_code in (0, None)
        print(f"duration_seconds={time.monotonic() - start_time:.1f}")
        return "returned", "returned" if exit_code == 0 else f"blocked for {TIMEOUT_SECONDS} s"


run_reproducer(run_case)
