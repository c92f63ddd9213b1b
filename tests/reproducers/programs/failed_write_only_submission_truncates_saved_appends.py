"""An io_uring write that fails erases records that another mount has saved with fsync.

Trigger: no fault. Mount 1 appends to a log. On mount 0, io_uring writes beyond the end of that log
through an O_WRONLY descriptor fail with EFAULT. After a failed asynchronous direct write, the
kernel truncates the file to the size that it has cached.
Expected: the log has every saved record.
Control: mount 0 uses pwrite.
"""

import ctypes
import errno
import os
import time

from support.cluster import start_cluster
from support.files import MIB, PAGE_BYTES, get_outcome, read_file
from support.io_uring import IORING_OP_WRITE, Ring
from support.runner import IS_CONTROL, run_reproducer

RECORD_COUNT = 80


def repeat_failing_write(path, stop_path):
    descriptor = os.open(path, os.O_WRONLY)
    ring = Ring(8)
    unmapped_buffer = (ctypes.c_char * PAGE_BYTES).from_address(PAGE_BYTES)
    while not stop_path.exists():
        if IS_CONTROL:
            assert get_outcome(os.pwrite, descriptor, unmapped_buffer, MIB) == "EFAULT"
        else:
            ring.submit_request(IORING_OP_WRITE, descriptor, unmapped_buffer, MIB)
            assert ring.wait_for_result() == -errno.EFAULT
        time.sleep(0.01)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=10ms") as cluster:
        log = os.open(cluster.get_path(1, "log"), os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        stop_path = cluster.work_directory / "stop"
        caller_id = cluster.start_caller(
            repeat_failing_write, cluster.get_path(0, "log"), stop_path
        )
        records = [b"record %06d\n" % index for index in range(RECORD_COUNT)]
        for record in records:
            assert os.write(log, record) == len(record)
            os.fsync(log)
            time.sleep(0.003)
        stop_path.touch()
        assert cluster.wait_for_caller(caller_id, 30) == 0
        content = read_file(cluster.get_path(1, "log"))
        return "0 lost records", f"{sum(record not in content for record in records)} lost records"


run_reproducer(run_case)
