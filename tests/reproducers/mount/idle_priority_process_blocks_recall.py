"""A low-priority process that has listed one directory blocks the recall of an unrelated file.

Trigger: no fault. A process, like an indexer, lists a directory of mount 1 and then computes under
SCHED_IDLE. One second later, eight normal processes, like a build, start on its CPU. The daemons
may use all CPUs. Mount 0 then writes a file in another directory, which mount 1 has read.
Expected: that write returns within 8 s, and mount 1 keeps its session.
Control: the process lists a directory of another file system.
With --late-priority the process first computes for
3 s at the normal priority.
"""

import os
import random
import signal
import sys
import time

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.runner import IS_CONTROL, run_reproducer

BUSY_PROCESS_COUNT = 8
ROUND_COUNT = 4
NORMAL_PRIORITY_SECONDS = 3 if "--late-priority" in sys.argv else 0
MAX_WRITE_SECONDS = 8
CPU_INDEX = random.choice(sorted(os.sched_getaffinity(0)))


def occupy_cpu(listed_path=None):
    os.sched_setaffinity(0, {CPU_INDEX})
    if listed_path:
        entries = os.scandir(listed_path)
        next(entries)
        end_time = time.monotonic() + NORMAL_PRIORITY_SECONDS
        while time.monotonic() < end_time:
            pass
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while True:
        pass


def measure_write(cluster, index):
    write_file(cluster.get_path(0, f"shared/{index}"), b"old")
    cluster.flush_mount(0)
    read_file(cluster.get_path(1, f"shared/{index}"))
    write_file(cluster.get_path(1, f"listed/{index}"), b"")
    listed_path = "/" if IS_CONTROL else cluster.get_path(1, "listed")
    caller_ids = [cluster.start_caller(occupy_cpu, listed_path)]
    time.sleep(1 + NORMAL_PRIORITY_SECONDS)
    caller_ids += [cluster.start_caller(occupy_cpu) for _ in range(BUSY_PROCESS_COUNT)]
    time.sleep(0.5)
    start_time = time.monotonic()
    write_file(cluster.get_path(0, f"shared/{index}"), b"new")
    for caller_id in caller_ids:
        os.kill(caller_id, signal.SIGKILL)
    return time.monotonic() - start_time


def run_case():
    with start_cluster("--servers=1", "--edges=0", "-o", "busy_poll=0") as cluster:
        os.mkdir(cluster.get_path(0, "shared"))
        os.mkdir(cluster.get_path(1, "listed"))
        for index in range(ROUND_COUNT):
            seconds = measure_write(cluster, index)
            print(f"the write on mount 0 took {seconds:.1f} s")
            if seconds > MAX_WRITE_SECONDS:
                break
        time.sleep(3)
        return (
            {"is_blocked": False, "session_count": 1},
            {"is_blocked": seconds > MAX_WRITE_SECONDS, "session_count": cluster.count_sessions(1)},
        )


run_reproducer(run_case)
