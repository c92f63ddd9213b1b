"""Without root, appends wait for an idle-priority process that never uses the file system.

Trigger: no fault. Two mounts without root append to a log in mode "a+", and one also follows it. A
SCHED_IDLE process shares one CPU with three busy ones. The stall probe of a recall waits until
every runnable thread has had 10 ms of CPU time. The result depends on the scheduler.
Expected: the appends never pause for 8 s.
Control: that process has the normal priority.

The lease outlasts the case, and all calls return before the daemons are killed; see bug 117.
"""

import mmap
import os
import random
import time

from support.cluster import start_cluster
from support.files import get_outcome, write_file
from support.processes import wait_until
from support.runner import IS_CONTROL, run_reproducer

BUSY_PROCESS_COUNT = 3
DURATION_SECONDS = 15
MAX_APPEND_SECONDS = 8


def occupy_cpu(stop_flag, cpu_index, has_idle_priority):
    os.sched_setaffinity(0, {cpu_index})
    if has_idle_priority:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while not stop_flag[0]:
        pass


def append_records(stop_flag, path, start_times, index):
    descriptor = os.open(path, os.O_RDWR | os.O_APPEND)
    while not stop_flag[0]:
        start_times[index] = time.monotonic()
        get_outcome(os.write, descriptor, b"x" * 5000)
        time.sleep(0.002)


def follow_log(stop_flag, path):
    descriptor = os.open(path, os.O_RDONLY)
    while not stop_flag[0]:
        os.pread(descriptor, 100, max(0, os.lseek(descriptor, 0, os.SEEK_END) - 50))
        time.sleep(0.002)


def run_case():
    options = ("--servers=1", "--shards=1", "--rtt=4ms", "--lease=60s", "-o", "busy_poll=0")
    with start_cluster(*options) as cluster:
        paths = [cluster.get_path(index, "log") for index in range(2)]
        write_file(paths[0], b"")
        stop_flag = mmap.mmap(-1, 1)
        cpu_index = random.choice(sorted(os.sched_getaffinity(0)))
        for has_idle_priority in [False] * BUSY_PROCESS_COUNT + [not IS_CONTROL]:
            cluster.start_caller(occupy_cpu, stop_flag, cpu_index, has_idle_priority)
        start_times = memoryview(mmap.mmap(-1, 8 * len(paths))).cast("d")
        for index, path in enumerate(paths):
            start_times[index] = time.monotonic()
            cluster.start_caller(append_records, stop_flag, path, start_times, index)
        cluster.start_caller(follow_log, stop_flag, paths[0])
        is_blocked = wait_until(
            lambda: time.monotonic() - min(start_times) > MAX_APPEND_SECONDS, DURATION_SECONDS
        )
        stop_flag[0] = 1
        for caller_id in list(cluster.caller_ids):
            cluster.wait_for_caller(caller_id, 30)
        return {"is_blocked": False}, {"is_blocked": is_blocked}


run_reproducer(run_case, is_unprivileged=True)
