"""A rename gives ENOENT for a source that exists throughout the call.

Mount 1 renames "a" over the empty directory "b/a", while mount 0 renames "b/a" to "a". If the
latter comes first it gives ENOTEMPTY, and otherwise it succeeds. In the control both use one mount.
"""

import collections
import os
import random
import time

from support.cluster import start_cluster
from support.files import get_outcome
from support.runner import IS_CONTROL, run_reproducer

ROUND_COUNT = 100


def rename_later(path, start_time):
    time.sleep(max(0, start_time - time.monotonic()))
    os.rename(f"{path}/a", f"{path}/b/a")


def run_round(cluster, name):
    local_path, remote_path = (cluster.get_path(i, name) for i in (0, int(not IS_CONTROL)))
    for path in ("a/entry", "b/a"):
        os.makedirs(f"{remote_path}/{path}")
    os.stat(f"{local_path}/b")
    start_time = time.monotonic() + 0.05
    caller_id = cluster.start_caller(rename_later, remote_path, start_time)
    time.sleep(max(0, start_time + random.uniform(-0.003, 0.006) - time.monotonic()))
    outcome = get_outcome(os.rename, f"{local_path}/b/a", f"{local_path}/a")
    if cluster.wait_for_caller(caller_id, 30) != 0:
        raise RuntimeError(f"the other rename in name={name} has failed")
    return outcome


def run_case():
    with start_cluster("--servers=1", "--rtt=2ms", "-o", "busy_poll=0") as cluster:
        outcomes = collections.Counter(run_round(cluster, f"r{i}") for i in range(ROUND_COUNT))
        print(dict(outcomes))
        return set(), set(outcomes) - {"ok", "ENOTEMPTY"}


run_reproducer(run_case)
