"""A killed writer of another file on another mount makes reads of a growing file fail with EIO.

Trigger: mount 2 is cut off. A write there waits for its save, and a second writer of that file is
killed. Mount 1 appends to other files every 0.5 s. On mount 0, one process reads the last record of
each of those and another overwrites it.
Expected: no read on mount 0 fails.
Control: the writer on mount 2 is not killed.
"""

import mmap
import os
import signal
import time

from support.cluster import start_cluster
from support.files import get_outcome, write_file
from support.processes import read_kernel_stack, require_within, wait_until
from support.runner import IS_CONTROL, run_reproducer

DURATION_SECONDS = 40
FILE_COUNT = 4
RECORD_BYTES = 100


def append_records(path, flags, record_count, interval_seconds):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | flags)
    while True:
        os.write(descriptor, b"x" * RECORD_BYTES)
        record_count[0] += 1
        time.sleep(interval_seconds)


def read_last_record(path, record_count, error_count):
    descriptor = os.open(path, os.O_RDWR)
    while True:
        if get_outcome(os.pread, descriptor, 1, record_count[0] * RECORD_BYTES) == "EIO":
            error_count[0] += 1
        time.sleep(0.0002)


def overwrite_last_record(path, record_count):
    descriptor = os.open(path, os.O_WRONLY | os.O_SYNC)
    while True:
        os.pwrite(descriptor, b"x", record_count[0] * RECORD_BYTES + 1)
        time.sleep(0.0002)


def write_after_resume(path):
    descriptor = os.open(path, os.O_RDWR)
    os.kill(os.getpid(), signal.SIGSTOP)
    while True:
        os.pwrite(descriptor, b"x", 0)


def create_counter():
    return memoryview(mmap.mmap(-1, 8)).cast("q")


def run_case():
    with start_cluster(
        "--servers=1", "--mounts=3", "--edges=0", "--rtt=4ms", "-o", "busy_poll=0"
    ) as cluster:
        os.mkdir(cluster.get_path(0, "logs"))
        os.mkdir(cluster.get_path(2, "other"))
        write_file(other_path := cluster.get_path(2, "other/file"), b"")
        error_count, other_count = create_counter(), create_counter()
        for index in range(FILE_COUNT):
            write_file(path := cluster.get_path(0, f"logs/{index}"), b"x" * RECORD_BYTES)
            record_count = create_counter()
            remote_path = cluster.get_path(1, f"logs/{index}")
            cluster.start_caller(append_records, remote_path, 0, record_count, 0.5)
            cluster.start_caller(read_last_record, path, record_count, error_count)
            cluster.start_caller(overwrite_last_record, path, record_count)
        second_id = cluster.start_caller(write_after_resume, other_path)
        os.waitpid(second_id, os.WUNTRACED)
        writer_id = cluster.start_caller(append_records, other_path, os.O_SYNC, other_count, 0)
        require_within(lambda: other_count[0] and record_count[0], 30, "the first appends")
        cluster.partition_nodes("mount-2")
        require_within(lambda: "request_wait" in read_kernel_stack(writer_id), 30, "a write")
        os.kill(second_id, signal.SIGCONT)
        require_within(lambda: "write_iter" in read_kernel_stack(second_id), 30, "a second write")
        if not IS_CONTROL:
            os.kill(second_id, signal.SIGKILL)
        has_error = bool(wait_until(lambda: error_count[0], DURATION_SECONDS))
        return {"has_error": False}, {"has_error": has_error}


run_reproducer(run_case)
