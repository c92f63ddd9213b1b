"""While a lost lock is open, an unrelated process's prefetch stalls or fails its changes.

Trigger: a process keeps the descriptor of a lock that it has lost in a partition. An unrelated
process prefetches 4,096 single pages of another file through an O_RDWR descriptor, while one of
its threads creates and removes a directory. With --own-descriptor, it has also opened the locked
file. A cgroup limits the daemon to twice MAX_THREAD_COUNT.
Expected: other processes continue (docs/processes.md#lost-locks), so no call gives EIO or takes
TIMEOUT_SECONDS, and the daemon starts no thread for each page.
Control: no lock is lost.
"""

import collections
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from support.files import MIB, PAGE_BYTES, get_outcome, write_random_file
from support.lost_locks import lose_lock, start_lock_cluster
from support.processes import create_pids_cgroup, read_status_field, wait_until
from support.runner import make_outcome, run_reproducer

DURATION_SECONDS = 4
TABLE_BYTES = 32 * MIB
TIMEOUT_SECONDS = 10  # That of one probe.
MAX_THREAD_COUNT = 150


def measure_calls(path):
    deadline, longest_seconds = time.monotonic() + DURATION_SECONDS, 0
    outcomes = collections.Counter()
    while time.monotonic() < deadline:
        for function in (os.mkdir, os.rmdir):
            start_time = time.monotonic()
            outcomes[get_outcome(function, path)] += 1
            longest_seconds = max(longest_seconds, time.monotonic() - start_time)
    return longest_seconds, dict(outcomes)


def measure_prefetch(cluster):
    write_random_file(cluster.get_path(1, "table"), TABLE_BYTES)
    cluster.flush_mount(1)
    lock_path = lose_lock(cluster)
    if "--own-descriptor" in sys.argv:
        os.open(lock_path, os.O_RDONLY)
    os.mkdir(cluster.get_path(0, "output"))
    descriptor = os.open(cluster.get_path(0, "table"), os.O_RDWR)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(measure_calls, cluster.get_path(0, "output/child"))
        for offset in range(0, TABLE_BYTES, 2 * PAGE_BYTES):
            os.posix_fadvise(descriptor, offset, PAGE_BYTES, os.POSIX_FADV_WILLNEED)
    longest_seconds, outcomes = future.result()
    thread_count = read_status_field(cluster.pids["mount-0"], "Threads")  # Its pools never shrink.
    return make_outcome(
        longest_seconds < TIMEOUT_SECONDS
        and set(outcomes) == {"ok"}
        and thread_count < MAX_THREAD_COUNT,
        f"longest_seconds < {TIMEOUT_SECONDS}, no error, thread_count < {MAX_THREAD_COUNT}",
        f"{longest_seconds=:.1f}, {outcomes=}, {thread_count=}",
    )


def run_case():
    group_path = create_pids_cgroup()
    try:
        with start_lock_cluster() as cluster:
            (group_path / "pids.max").write_text(str(2 * MAX_THREAD_COUNT))
            (group_path / "cgroup.procs").write_text(str(cluster.pids["mount-0"]))
            return measure_prefetch(cluster)
    finally:
        wait_until(lambda: not (group_path / "cgroup.procs").read_text(), 20)
        group_path.rmdir()


run_reproducer(run_case)
