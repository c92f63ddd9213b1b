"""A cached append permanently overwrites a record that another mount has saved with fsync.

Trigger: mount 0 has a log open with O_RDWR, and keeps a counter in its mapped header. Mount 1
appends a record and calls fsync. Then one process of mount 0 appends with RWF_APPEND, while another
stores to the counter. No fault is injected.
Expected: the log contains the record of mount 1, and then that of mount 0 unless its append failed.
Control: mount 0 appends through a descriptor with O_WRONLY and O_APPEND.
"""

import mmap
import os
import time

from support.cluster import start_cluster
from support.files import get_outcome, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer

HEADER_BYTES = 8
ROUND_COUNT = 10
SAVED_RECORD = b"saved by mount 1;"
LATER_RECORD = b"added by mount 0;"


def run_round(cluster, name):
    """Returns the expected and the actual records."""
    local_path, remote_path = cluster.get_path(0, name), cluster.get_path(1, name)
    write_file(local_path, bytes(HEADER_BYTES))
    descriptor = os.open(local_path, os.O_RDWR)
    header = mmap.mmap(descriptor, HEADER_BYTES)
    if IS_CONTROL:
        descriptor = os.open(local_path, os.O_WRONLY | os.O_APPEND)
    with open(remote_path, "ab", buffering=0) as file:
        file.write(SAVED_RECORD)
        os.fsync(file.fileno())

    def increment_counter():
        deadline = time.monotonic() + 0.5
        while time.monotonic() < deadline:
            header[0] = (header[0] + 1) % 256

    process_id = cluster.start_caller(increment_counter)
    outcome = get_outcome(os.pwritev, descriptor, [LATER_RECORD], 0, os.RWF_APPEND)
    if cluster.wait_for_caller(process_id, 30) != 0:
        raise RuntimeError(f"process_id={process_id} could not store to the header")
    header.flush()
    expected = SAVED_RECORD + (LATER_RECORD if outcome == "ok" else b"")
    return expected, read_file(remote_path)[HEADER_BYTES:]


def run_case():
    with start_cluster("--servers=1") as cluster:
        for index in range(ROUND_COUNT):
            expected, actual = run_round(cluster, f"log{index}")
            if expected != actual:
                print(f"round index={index} lost the record")
                break
        return expected, actual


run_reproducer(run_case)
