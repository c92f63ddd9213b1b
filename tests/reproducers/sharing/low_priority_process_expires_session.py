"""An unrelated low-priority process on a busy machine blocks a recall until the session expires.

Trigger: two mounts append to a log in mode "a+", and one also follows it. A process of policy
SCHED_IDLE, which never uses the file system, shares one CPU with eight busy ones. No fault occurs.
The stall probe of a recall waits until every runnable thread of the machine has had 10 ms of CPU.

Expected: the appends continue, and the mount keeps its session and its flock of another file.
With --control that process has the normal priority. LEASE_SECONDS sets the lease period, and
NICENESS replaces the policy by a nice value.
"""

import fcntl
import os
import time

from support.cluster import start_cluster
from support.files import write_file
from support.processes import wait_until
from support.runner import IS_CONTROL, run_reproducer

LEASE_SECONDS = int(os.environ.get("LEASE_SECONDS", 5))
BUSY_PROCESS_COUNT = 8


def consume_cpu(cpu_index, has_low_priority):
    os.sched_setaffinity(0, {cpu_index})
    if has_low_priority and "NICENESS" in os.environ:
        os.nice(int(os.environ["NICENESS"]))
    elif has_low_priority:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while True:
        pass


def append_records(path):
    with open(path, "ab+", buffering=0) as log_file:
        while True:
            log_file.write(b"x" * 5000)
            time.sleep(0.002)


def follow_log(path):
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        os.pread(descriptor, 100, max(0, os.lseek(descriptor, 0, os.SEEK_END) - 50))
        time.sleep(0.002)


def try_lock(descriptor):
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms", f"--lease={LEASE_SECONDS}s") as cluster:
        write_file(cluster.get_path(0, "log"), b"")
        holder, contender = (
            os.open(cluster.get_path(index, "lock"), os.O_RDONLY | os.O_CREAT) for index in (0, 1)
        )
        assert try_lock(holder)
        cpu_index = max(os.sched_getaffinity(0))
        for _ in range(BUSY_PROCESS_COUNT):
            cluster.start_caller(consume_cpu, cpu_index, False)
        cluster.start_caller(consume_cpu, cpu_index, not IS_CONTROL)
        for index in (0, 1):
            cluster.start_caller(append_records, cluster.get_path(index, "log"))
        cluster.start_caller(follow_log, cluster.get_path(0, "log"))
        is_lock_lost = wait_until(lambda: try_lock(contender), 5 * LEASE_SECONDS + 10, 0.5)
        for line in cluster.read_log("server-0").splitlines():
            if "no longer renewed" in line or " expired at" in line:
                print(line)
        assert cluster.count_locks("reclaimed") == 0, "a session has expired"
        return "the flock is held", "another mount took it" if is_lock_lost else "the flock is held"


run_reproducer(run_case)
