"""A low-priority process that has listed one directory blocks a chmod of an unrelated file.

Trigger: no fault, and one mount. A process, like an indexer, lists a directory and then computes
under SCHED_IDLE. Eight normal processes, like a build, start on its CPU. A process that may use all
CPUs, as the daemon may, then changes the mode of a new file in another directory.
Expected: each chmod returns within 3 s.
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
from support.files import write_file
from support.runner import IS_CONTROL, make_outcome, run_reproducer

BUSY_PROCESS_COUNT = 8
ROUND_COUNT = 4
NORMAL_PRIORITY_SECONDS = 3 if "--late-priority" in sys.argv else 0
MAX_CHMOD_SECONDS = 3
CPU_INDEX = random.choice(sorted(os.sched_getaffinity(0)))


def occupy_cpu(listed_path=None):
    os.sched_setaffinity(0, {CPU_INDEX})
    if listed_path:
        os.listdir(listed_path)
        end_time = time.monotonic() + NORMAL_PRIORITY_SECONDS
        while time.monotonic() < end_time:
            pass
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while True:
        pass


def measure_chmod(cluster, path):
    listed_path = "/" if IS_CONTROL else cluster.get_path(0, "listed")
    caller_ids = [cluster.start_caller(occupy_cpu, listed_path)]
    time.sleep(1 + NORMAL_PRIORITY_SECONDS)
    caller_ids += [cluster.start_caller(occupy_cpu) for _ in range(BUSY_PROCESS_COUNT)]
    time.sleep(0.5)
    write_file(path, b"content")
    start_time = time.monotonic()
    os.chmod(path, 0o755)
    for caller_id in caller_ids:
        os.kill(caller_id, signal.SIGKILL)
    return time.monotonic() - start_time


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "-o", "busy_poll=0") as cluster:
        for name in ("listed", "output"):
            os.mkdir(cluster.get_path(0, name))
        for index in range(ROUND_COUNT):
            seconds = measure_chmod(cluster, cluster.get_path(0, f"output/{index}"))
            if seconds > MAX_CHMOD_SECONDS:
                break
        return make_outcome(
            seconds <= MAX_CHMOD_SECONDS, f"at most {MAX_CHMOD_SECONDS} s", f"{seconds:.3f} s"
        )


run_reproducer(run_case)
