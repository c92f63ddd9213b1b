"""An append overwrites the nonzero payload of a record that another mount saves with fsync.

Trigger: no fault. The daemon has no root, and may not trace a process that appends with RWF_APPEND
through an O_RDWR descriptor. The log ends 2 bytes before a page boundary. Another mount
concurrently appends a record that starts with a big-endian length, and so with 2 zero bytes.
Expected: the other mount's record is intact. The append follows it, or fails.
Control: that record starts with a little-endian length.
"""

import os
import time

from support.cluster import start_cluster
from support.files import PAGE_BYTES, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import forbid_tracing

INITIAL_BYTES = PAGE_BYTES - 2
REMOTE_RECORD = (20).to_bytes(4, "little" if IS_CONTROL else "big") + b"r" * 20
DELAYS_SECONDS = [0.0, 0.02, 0.05, 0.08, 0.12]


def append_locally(path, start_time):
    forbid_tracing()
    descriptor = os.open(path, os.O_RDWR)
    time.sleep(start_time - time.monotonic())
    try:
        return os.pwritev(descriptor, [b"L" * 24], 0, os.RWF_APPEND)
    except OSError as error:
        return error.errno


def run_case():
    with start_cluster("--servers=1", "--rtt=60ms") as cluster:
        damaged_tails = []
        for index, delay_seconds in enumerate(DELAYS_SECONDS):
            paths = [cluster.get_path(mount_index, f"log-{index}") for mount_index in range(2)]
            write_file(paths[1], b"i" * INITIAL_BYTES)
            start_time = time.monotonic() + 2.5
            caller_id = cluster.start_caller(append_locally, paths[0], start_time + delay_seconds)
            time.sleep(1.5)
            with open(paths[1], "ab", buffering=0) as file:
                os.utime(paths[1])  # Takes the exclusive lease.
                time.sleep(max(0, start_time - time.monotonic()))
                file.write(REMOTE_RECORD)
                os.fsync(file.fileno())
            exit_code = cluster.wait_for_caller(caller_id, 30)
            tail = read_file(paths[1])[INITIAL_BYTES:]
            print(f"{delay_seconds=} {exit_code=} {tail=}")
            if REMOTE_RECORD not in tail:
                damaged_tails.append(tail)
        return [], damaged_tails


run_reproducer(run_case, is_unprivileged=True)
