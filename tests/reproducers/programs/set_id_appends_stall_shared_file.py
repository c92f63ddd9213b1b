"""Calls on a shared file stall for seconds beside appends and changes of its set-user-ID bit.

Trigger: no fault. Two processes on each of two mounts append to, read and change one O_RDWR file.
Expected: no recall waits until a probe has found the holder of the inode lock stalled.
Control: the mode is 666.
"""

import os
import random
import time

from support.cluster import start_cluster
from support.files import MIB, create_object
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

PROCESS_COUNT = 4
RUN_SECONDS = 8


def repeat_calls(path, seed):
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    descriptor = os.open(path, os.O_RDWR | os.O_APPEND)
    calls = [
        lambda: os.write(descriptor, b"r" * 100),
        lambda: os.pread(descriptor, MIB, 0),
        lambda: os.fchmod(descriptor, 0o666 if IS_CONTROL else 0o4666),
        lambda: os.fchown(descriptor, USER_ID, -1),
    ]
    generator = random.Random(seed)
    durations = []
    deadline = time.monotonic() + RUN_SECONDS
    while (start_time := time.monotonic()) < deadline:
        generator.choices(calls, [2, 1, 1, 1])[0]()
        durations.append(time.monotonic() - start_time)
    print(f"call_count={len(durations)} max_duration_seconds={max(durations):.2f}")


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms") as cluster:
        create_object(cluster.get_path(0, "file"), USER_ID, 0o666, b"")
        caller_ids = [
            cluster.start_caller(repeat_calls, cluster.get_path(index % 2, "file"), index)
            for index in range(PROCESS_COUNT)
        ]
        exit_codes = [cluster.wait_for_caller(pid, 40) for pid in caller_ids]
        probes = [cluster.get_status(index)["probes"] for index in range(2)]
        stall_count = sum(counts.get("fuse.resize_stalled", 0) for counts in probes)
        return ([0] * PROCESS_COUNT, 0), (exit_codes, stall_count)


run_reproducer(run_case)
