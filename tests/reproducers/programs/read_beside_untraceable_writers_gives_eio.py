"""A read of a file that only grows fails with EIO beside two untraceable writers.

Trigger: no fault, kill or truncation. Two untraceable processes overwrite the header of a file with
pwrite through O_RDWR, while another mount appends. A third process reads the last record.
With --map it loads the last byte from a read-only mapping instead, and gets SIGBUS.
Expected: every read succeeds.
Control: the daemon may trace its callers.
"""

import errno
import mmap
import os
import random
import signal
import sys
import time

from support.cluster import start_cluster
from support.files import get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import forbid_tracing

DURATION_SECONDS = 25
FILE_COUNT = 4
RECORD = b"r" * 100


def write_records(path, flags):
    descriptor = os.open(path, flags)
    while True:
        get_outcome(os.pwrite, descriptor, RECORD, 0)
        time.sleep(random.random() * 0.02)


def read_last_record(path):
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        offset = os.fstat(descriptor).st_size - len(RECORD)
        if get_outcome(os.pread, descriptor, len(RECORD), offset) == "EIO":
            return errno.EIO
        time.sleep(random.random() * 0.02)


def load_last_byte(path):
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        with mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as mapping:
            for _ in range(20):
                mapping[-1]
                time.sleep(random.random() * 0.005)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=2ms") as cluster:
        if not IS_CONTROL:
            forbid_tracing()
        read_file_end = load_last_byte if "--map" in sys.argv else read_last_record
        reader_ids = []
        for index in range(FILE_COUNT):
            path, remote_path = (cluster.get_path(mount, f"file{index}") for mount in (0, 1))
            write_file(path, RECORD)
            cluster.start_caller(write_records, remote_path, os.O_WRONLY | os.O_APPEND)
            for _ in range(2):
                cluster.start_caller(write_records, path, os.O_RDWR)
            reader_ids.append(cluster.start_caller(read_file_end, path))
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            for reader_id in reader_ids:
                if exit_code := cluster.wait_for_caller(reader_id, 0.01):
                    return "no error", {errno.EIO: "EIO", -signal.SIGBUS: "SIGBUS"}[exit_code]
        return "no error", "no error"


run_reproducer(run_case, is_unprivileged=True)
