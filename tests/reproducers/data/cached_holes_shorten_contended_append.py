"""Another mount's append ends a large append early, although the call has lasted less than 1 s.

Trigger: no fault. A program reads 58 MiB of holes through an O_RDWR descriptor, so the cached pages
hold most of the capacity of 64 MiB. It then appends 12 MiB to that file in one call, while another
mount appends 100 bytes. It is a race.
Expected: an append that returns within 1 s is complete. Slower calls are not judged.
Control: the holes are not read.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from support.cluster import start_cluster
from support.files import MIB
from support.runner import IS_CONTROL, run_reproducer

DURATION_SECONDS = 45
HOLE_BYTES = 58 * MIB
RECORD_BYTES = 12 * MIB
MAX_CALL_SECONDS = 1


def append_record(file, record, delay_seconds):
    """Returns the count of written bytes and the duration of the call in seconds."""
    time.sleep(delay_seconds)
    start_time = time.monotonic()
    return file.write(record), time.monotonic() - start_time


def run_round(cluster):
    path = cluster.get_path(0, "sparse")
    record = b"a" * RECORD_BYTES
    with open(path, "w+b", buffering=0) as file:
        file.truncate(HOLE_BYTES)
        os.fsync(file.fileno())
        with (
            open(cluster.get_path(1, "sparse"), "ab", buffering=0) as remote_file,
            open(path, "ab", buffering=0) as local_file,
            ThreadPoolExecutor() as executor,
        ):
            local_file.write(b"s")  # Acquires the exclusive lease.
            while not IS_CONTROL and file.read(MIB):
                pass
            remote_append = executor.submit(
                append_record, remote_file, b"b" * 100, random.uniform(0, 0.03)
            )
            result = append_record(local_file, record, 0)
            remote_append.result()
    os.unlink(path)
    return result


def run_case():
    options = ("--servers=1", "--shards=1", "--mounts=2", "--rtt=2ms", "--capacity=64MiB")
    with start_cluster(*options, "-o", "busy_poll=0") as cluster:
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            written_bytes, call_seconds = run_round(cluster)
            print(f"written_bytes={written_bytes} call_seconds={call_seconds:.2f}")
            if written_bytes != RECORD_BYTES and call_seconds < MAX_CALL_SECONDS:
                return RECORD_BYTES, written_bytes
        return RECORD_BYTES, RECORD_BYTES


run_reproducer(run_case)
