"""getcwd gives the old path after another mount's rename of its directory has returned.

A process on mount 0 works in "a", while mount 1 renames "a" over the empty "b/a". Meanwhile that
process moves "a/child" to "b/child". The control omits that call.
If the renames block each other, the path may change just after both have returned (bug 504).
With --immediate, it may not.
"""

import collections
import os
import random
import sys
import time

from support.cluster import start_cluster
from support.files import get_outcome
from support.processes import wait_until
from support.runner import IS_CONTROL, run_reproducer

ROUND_COUNT = 12
DEADLOCK_TIMEOUT_SECONDS = 0.4


def move_directory(path, start_time):
    os.chdir(path)
    time.sleep(max(0, start_time - time.monotonic()))
    os.rename("a", "b/a")


def move_child(path):
    """Returns whether the two renames may have blocked each other's updates, as in bug 504."""
    start_time = time.monotonic()
    outcome = get_outcome(os.rename, f"{path}/a/child", f"{path}/b/child")
    return outcome == "ok" and time.monotonic() - start_time >= DEADLOCK_TIMEOUT_SECONDS


def get_relative_directory(root_path):
    try:
        return os.path.relpath(os.getcwd(), root_path)
    except FileNotFoundError:
        return "ENOENT"


def run_round(cluster, name):
    local_path, remote_path = cluster.get_path(0, name), cluster.get_path(1, name)
    for path in ("a/child", "b/a"):
        os.makedirs(f"{remote_path}/{path}")
    os.listdir(f"{local_path}/b")
    # Mount 1 then watches the child, so that its move waits for that mount.
    child_descriptor = os.open(f"{remote_path}/a/child", os.O_RDONLY)
    os.stat(f"{local_path}/b/a")
    get_outcome(os.stat, f"{local_path}/b/child")
    os.stat(f"{local_path}/a/child")
    os.chdir(f"{local_path}/a")
    start_time = time.monotonic() + 0.05
    caller_id = cluster.start_caller(move_directory, remote_path, start_time)
    time.sleep(max(0, start_time + random.uniform(-0.002, 0.004) - time.monotonic()))
    has_waited = not IS_CONTROL and move_child(local_path)
    if cluster.wait_for_caller(caller_id, 30) != 0:
        raise RuntimeError(f"the other rename in name={name} has failed")
    if has_waited and "--immediate" not in sys.argv:
        wait_until(lambda: get_relative_directory(local_path) != "a", 3, 0.002)
    if (result := get_relative_directory(local_path)) != "b/a":
        time.sleep(3)
        result += f", and after 3 s {get_relative_directory(local_path)}"
    os.chdir("/")
    os.close(child_descriptor)
    return result


def run_case():
    with start_cluster("--servers=1", "--rtt=1ms", "-o", "busy_poll=0") as cluster:
        results = collections.Counter(run_round(cluster, f"r{i}") for i in range(ROUND_COUNT))
        return {"b/a": ROUND_COUNT}, dict(results)


run_reproducer(run_case)
