"""A read of a file that only grows fails with EIO beside two writers that use io_uring.

Trigger: no fault, kill or truncation. Two processes overwrite the header of a file through O_RDWR,
while another mount appends. A third process reads the last record.
With --i386 they use the 32-bit `write` instead.
Expected: every read succeeds.
Control: they use the native `write`.
"""

import errno
import functools
import os
import random
import sys
import time

from support.cluster import start_cluster
from support.files import get_outcome, write_file
from support.i386 import make_write_function
from support.io_uring import Ring
from support.runner import IS_CONTROL, run_reproducer

DURATION_SECONDS = 12
FILE_COUNT = 4
RECORD = bytearray(b"r" * 100)


def write_records(path, flags):
    descriptor = os.open(path, flags)
    if IS_CONTROL or flags & os.O_APPEND:
        write_data = functools.partial(os.write, descriptor)
    elif "--i386" in sys.argv:
        write_data = make_write_function(descriptor)
    else:
        write_data = functools.partial(Ring(1).write_data, descriptor)
    while True:
        os.lseek(descriptor, 0, os.SEEK_SET)
        write_data(RECORD)
        time.sleep(random.random() * 0.02)


def read_last_record(path):
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        offset = os.fstat(descriptor).st_size - len(RECORD)
        if get_outcome(os.pread, descriptor, len(RECORD), offset) == "EIO":
            return errno.EIO
        time.sleep(random.random() * 0.02)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=2ms", "-o", "busy_poll=0") as cluster:
        for index in range(FILE_COUNT):
            path, remote_path = (cluster.get_path(mount, f"file{index}") for mount in (0, 1))
            write_file(path, RECORD)
            cluster.start_caller(write_records, remote_path, os.O_WRONLY | os.O_APPEND)
            for _ in range(2):
                cluster.start_caller(write_records, path, os.O_RDWR)
            cluster.start_caller(read_last_record, path)
        time.sleep(DURATION_SECONDS)
        exit_codes = {cluster.wait_for_caller(pid, 0) for pid in list(cluster.caller_ids)}
        assert exit_codes <= {None, errno.EIO}, exit_codes
        return "no error", "EIO" if errno.EIO in exit_codes else "no error"


run_reproducer(run_case)
