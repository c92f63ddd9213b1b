"""A stat that follows a completed change returns the previous change time.

Trigger: no fault, and one mount. Another process calls stat at almost the same time.
Expected: after each setxattr, stat returns a later change time.
Control: no other process calls stat.
"""

import mmap
import os
import random
import time

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer

RUN_SECONDS = 15


def stat_after_each_change(descriptor, flag):
    while True:
        if flag[0]:
            flag[0] = 0
            os.fstat(descriptor)


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=2ms") as cluster:
        os.mkdir(path := cluster.get_path(0, "directory"))
        descriptor = os.open(path, os.O_PATH)
        flag = mmap.mmap(-1, 1)
        if not IS_CONTROL:
            cluster.start_caller(stat_after_each_change, descriptor, flag)
        deadline = time.monotonic() + RUN_SECONDS
        change_count = stale_count = 0
        while time.monotonic() < deadline:
            previous_time_ns = os.fstat(descriptor).st_ctime_ns
            change_count += 1
            os.setxattr(path, "user.index", b"%d" % change_count)
            flag[0] = 1
            sum(range(random.randrange(2000)))  # Varies the delay by some microseconds.
            stale_count += os.fstat(descriptor).st_ctime_ns == previous_time_ns
        print(f"{change_count=}")
        return 0, stale_count


run_reproducer(run_case)
