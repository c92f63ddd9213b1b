"""Renames of a directory on two mounts stall for 19 s, although all callers of one are hidden.

Trigger: no fault. The daemon of mount 0 has its own PID namespace. Two processes on each mount
move one directory between four names.
Expected: every call returns within 15 s.
Control: the daemon stays in the callers' PID namespace.
"""

import mmap
import os
import random
import time

from support.cluster import start_cluster
from support.files import get_outcome
from support.processes import read_kernel_stack, wait_until
from support.runner import IS_CONTROL, run_reproducer

RUN_SECONDS, CALL_TIMEOUT_SECONDS, CALLER_COUNT, TREE_COUNT = 40, 15, 4, 40
NAMES = ["left/a", "left/b", "right/a", "right/b"]


def move_directory(root, start_times, caller_index):
    while True:
        start_times[caller_index] = time.monotonic()
        tree_path = f"{root}/{int(time.monotonic()) % TREE_COUNT}"
        get_outcome(os.rename, *(f"{tree_path}/{name}" for name in random.sample(NAMES, 2)))
        time.sleep(0.005)


def run_case():
    with start_cluster("--servers=1", "--rtt=10ms") as cluster:
        if not IS_CONTROL:
            prefix = ["unshare", "--pid", "--fork", "--kill-child", cluster.binary]
            cluster.command_lines["mount-0"][:1] = prefix
            cluster.restart_node("mount-0")
        for tree_index in range(TREE_COUNT):
            for name in (NAMES[0], "right"):
                os.makedirs(cluster.get_path(1, f"{tree_index}/{name}"))
        start_times = memoryview(mmap.mmap(-1, 8 * CALLER_COUNT)).cast("d")
        for index in range(CALLER_COUNT):
            start_times[index] = time.monotonic()
            cluster.start_caller(move_directory, cluster.get_path(index % 2), start_times, index)
        is_stalled = wait_until(
            lambda: time.monotonic() - min(start_times) > CALL_TIMEOUT_SECONDS, RUN_SECONDS
        )
        for index, caller_id in enumerate(cluster.caller_ids if is_stalled else []):
            call_seconds = time.monotonic() - start_times[index]
            print(f"mount {index % 2}: {call_seconds:.1f} s in {read_kernel_stack(caller_id)}")
        return "no stall", "a stall" if is_stalled else "no stall"


run_reproducer(run_case)
