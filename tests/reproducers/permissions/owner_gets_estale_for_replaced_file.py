"""The owner's stat or open of an atomically replaced file fails with ESTALE.

Trigger: no fault. On mount 0, the owner first changes top from 0755 to 0750. It then
repeatedly replaces top/work/data/file by rename, and toggles the group's write bit of top. On
mount 1, the same user calls stat and open on that file from top/work. Each round has a new tree.
Expected: each call succeeds, because the name always exists and that user never loses a permission.
With --local, that first change is made on mount 1.
With --public, top stays searchable for all users. With --control, its mode is not toggled.
"""

import collections
import os
import random
import sys
import time

from support.cluster import start_cluster
from support.files import create_object, get_outcome, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

DURATION_SECONDS = 5
ROUND_COUNT = 5
TOP_MODE = 0o755 if "--public" in sys.argv else 0o750
FILE_PATH = "data/file"


def replace_file():
    write_file("data/temporary", b"x")
    os.rename("data/temporary", FILE_PATH)
    time.sleep(random.choice([0, 0.003, 0.02]))


def toggle_group_write():
    for mode in (TOP_MODE | 0o020, TOP_MODE):
        if not IS_CONTROL:
            os.chmod("..", mode)
        time.sleep(0.03)


def stat_file():
    os.stat(FILE_PATH)


def open_file():
    read_file(FILE_PATH)


def open_for_append():
    os.close(os.open(FILE_PATH, os.O_WRONLY | os.O_CREAT | os.O_APPEND))


def count_outcomes(function):
    counts = collections.Counter()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        counts[get_outcome(function)] += 1
        time.sleep(0.0005)
    return counts


def run_round(cluster, base):
    for name in (base, f"{base}/top", f"{base}/top/work", f"{base}/top/work/data"):
        create_object(cluster.get_path(0, name), USER_ID, 0o755)
    callers = [(0, replace_file), (0, toggle_group_write)]
    callers += [(1, stat_file), (1, open_file), (1, open_for_append)] * 2
    processes = [cluster.start_user_process(USER_ID) for _ in callers]
    for process, (mount_index, _) in zip(processes, callers):
        process.run_call(os.chdir, cluster.get_path(mount_index, f"{base}/top/work"))
    assert processes[0].run_call(replace_file) == "OK"
    os.chmod(cluster.get_path(int("--local" in sys.argv), f"{base}/top"), TOP_MODE)
    for process, (_, function) in zip(processes, callers):
        process.start_call(count_outcomes, function)
    return sum((process.get_result() for process in processes), collections.Counter())


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms", "-o", "busy_poll=0") as cluster:
        round_counts = [run_round(cluster, f"tree-{index}") for index in range(ROUND_COUNT)]
    print(list(map(dict, round_counts)))
    return ["ok"], sorted(set().union(*round_counts))


run_reproducer(run_case)
