"""A plain read returns an appended record at an offset that holds another record.

Trigger: no fault. A process appends through an O_RDWR descriptor on which fcntl has set O_APPEND,
as fdopen(descriptor, "a") does. Another mount appends too, and local processes call pread
on a busy CPU. The race is rare, so a run can miss it.
Expected: each record that a read returns is at that offset in the final file.
Control: the descriptor has O_APPEND from its open.
"""

import fcntl
import os
import random
import time

from support.cluster import start_cluster
from support.files import LIBC, MIB, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer

DURATION_SECONDS = 50
READER_COUNT = 2
READER_CPU = random.choice(list(os.sched_getaffinity(0)))
RECORD_BYTES = 32


def append_records(path, open_flags, tag, deadline):
    descriptor = os.open(path, open_flags)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    while time.monotonic() < deadline:
        LIBC.write(descriptor, b"%s%030d\n" % (tag, time.monotonic_ns()), RECORD_BYTES)
        time.sleep(random.uniform(0, 0.02))


def count_wrong_records(path, remote_path, deadline):
    os.sched_setaffinity(0, [READER_CPU])
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    descriptor = os.open(path, os.O_RDONLY)
    observations = set()
    while time.monotonic() < deadline:
        data = os.pread(descriptor, MIB, 0)
        offset = max(0, len(data) - 8 * RECORD_BYTES)
        observations.add((offset, data[offset:]))
    content = read_file(remote_path)
    wrong = [
        (offset, data) for offset, data in observations if not content.startswith(data, offset)
    ]
    for offset, data in wrong[:1]:
        print(f"offset={offset} read={data[-64:]} final={content[offset:][:len(data)][-64:]}")
    return min(len(wrong), 100)


def preempt_readers():
    os.sched_setaffinity(0, [READER_CPU])
    while True:
        time.sleep(random.uniform(0, 0.001))
        deadline = time.monotonic() + random.choice([0.001, 0.005, 0.03])
        while time.monotonic() < deadline:
            pass


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--rtt=2ms") as cluster:
        path, remote_path = (cluster.get_path(index, "log") for index in range(2))
        write_file(path, b"")
        deadline = time.monotonic() + DURATION_SECONDS
        cluster.start_caller(preempt_readers)
        open_flags = os.O_RDWR | (os.O_APPEND if IS_CONTROL else 0)
        cluster.start_caller(append_records, path, open_flags, b"L", deadline)
        cluster.start_caller(append_records, remote_path, os.O_WRONLY, b"R", deadline)
        caller_ids = [
            cluster.start_caller(count_wrong_records, path, remote_path, deadline)
            for _ in range(READER_COUNT)
        ]
        wrong_count = sum(cluster.wait_for_caller(caller_id, 120) for caller_id in caller_ids)
        return "0 wrong reads", f"{wrong_count} wrong reads"


run_reproducer(run_case)
