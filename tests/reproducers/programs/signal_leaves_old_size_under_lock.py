"""A handled signal makes flock succeed with an outdated size, so an append reports a wrong offset.

Trigger: no fault. Two mounts append records in turn, each under flock, and take the position of
their record from the descriptor's offset. One signal with an SA_RESTART handler arrives during each
flock. With --control no signal is sent.

Expected: after each append, the offset is the end of that record.
"""

import fcntl
import os
import signal

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer

RECORD_BYTES = 100
RECORD_COUNT = 20


def count_wrong_offsets(cluster):
    flags = os.O_WRONLY | os.O_APPEND | os.O_CREAT
    descriptors = [os.open(cluster.get_path(index, "log"), flags) for index in range(2)]
    if not IS_CONTROL:
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.siginterrupt(signal.SIGALRM, False)
    wrong_count = 0
    for index in range(RECORD_COUNT):
        descriptor = descriptors[index % 2]
        if not IS_CONTROL:
            signal.setitimer(signal.ITIMER_REAL, 0.06 + 0.005 * index)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, bytes([index]) * RECORD_BYTES)
        offset = os.lseek(descriptor, 0, os.SEEK_CUR)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        if offset != (index + 1) * RECORD_BYTES:
            print(f"record {index=} ends at {(index + 1) * RECORD_BYTES}, but {offset=}")
            wrong_count += 1
    return wrong_count


def run_case():
    with start_cluster("--servers=1") as cluster:
        caller_id = cluster.start_caller(count_wrong_offsets, cluster)
        wrong_count = cluster.wait_for_caller(caller_id, 60)
        if wrong_count is None or not 0 <= wrong_count <= RECORD_COUNT:
            raise RuntimeError(f"the writer ended with exit_code={wrong_count}")
        return "wrong_count=0", f"{wrong_count=}"


run_reproducer(run_case)
