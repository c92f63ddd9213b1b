"""After lseek, a write within a file fails with ESTALE, and so does each repetition.

Trigger: no fault. Two mounts concurrently append records of equal size. One process uses pwritev2
with RWF_APPEND and offset 0, which leaves the descriptor's offset unchanged. It then finds its
record by reading, seeks to it and overwrites it.
Expected: the write succeeds.
Control: the appends do not overlap.
"""

import os
import time

from support.cluster import start_cluster
from support.files import get_outcome, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer

RECORD_BYTES = 16
ROUND_COUNT = 30


def append_records(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while os.write(descriptor, b"r" * RECORD_BYTES) and not IS_CONTROL:
        time.sleep(0.002)


def run_case():
    with start_cluster("--servers=1", "--rtt=10ms") as cluster:
        path = cluster.get_path(0, "records")
        write_file(path, b"")
        cluster.start_caller(append_records, cluster.get_path(1, "records"))
        time.sleep(0.5)
        descriptor = os.open(path, os.O_WRONLY)
        for index in range(ROUND_COUNT):
            record = (b"<%d>" % index).ljust(RECORD_BYTES)
            os.pwritev(descriptor, [record], 0, os.RWF_APPEND)
            os.lseek(descriptor, read_file(path).index(record), os.SEEK_SET)
            outcomes = [get_outcome(os.write, descriptor, b"u") for _ in range(3)]
            if outcomes != ["ok"] * 3:
                break
        return ["ok"] * 3, outcomes


run_reproducer(run_case)
