"""An append with RWF_APPEND through O_RDWR fails with EINTR beside another mount's appends.

Trigger: no fault and no signal. The process also maps the file.
Expected: every append succeeds.
Control: the descriptor has O_APPEND since its open.
"""

import ctypes
import errno
import mmap
import os
import time

from support.cluster import start_cluster
from support.files import LIBC, write_file
from support.io_uring import get_address
from support.runner import IS_CONTROL, run_reproducer

RECORD = bytearray(b"record")


def append_records(path):
    with open(path, "ab", buffering=0) as file:
        while True:
            file.write(RECORD)
            time.sleep(0.001)


def append_beside_mapping(path):
    descriptor = os.open(path, os.O_RDWR | (os.O_APPEND if IS_CONTROL else 0))
    mapping = mmap.mmap(descriptor, 0, access=mmap.ACCESS_COPY)
    vector = (ctypes.c_long * 2)(get_address(RECORD), len(RECORD))
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        assert mapping[: len(RECORD)] == RECORD
        # os.pwritev would repeat the call after EINTR.
        if LIBC.pwritev2(descriptor, vector, 1, ctypes.c_long(0), os.RWF_APPEND) < 0:
            return ctypes.get_errno()
        time.sleep(0.01)


def run_case():
    with start_cluster("--servers=1", "--rtt=10ms", "-o", "busy_poll=0") as cluster:
        write_file(cluster.get_path(0, "log"), RECORD)
        cluster.start_caller(append_records, cluster.get_path(1, "log"))
        caller_id = cluster.start_caller(append_beside_mapping, cluster.get_path(0, "log"))
        exit_code = cluster.wait_for_caller(caller_id, 90)
        assert exit_code in (0, errno.EINTR), exit_code
        return "no error", errno.errorcode.get(exit_code, "no error")


run_reproducer(run_case)
