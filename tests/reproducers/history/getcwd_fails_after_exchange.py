"""getcwd gives ENOENT after another mount's exchange of its directory has returned.

A process on mount 0 works in "b", while mount 1 exchanges "a" and "b". Meanwhile that process tries
to rename "a/a" to "b", which fails with ENOTEMPTY. The control omits that call.
"""

import collections
import os
import random
import time

from support.cluster import start_cluster
from support.files import LIBC, get_outcome
from support.runner import IS_CONTROL, run_reproducer

ROUND_COUNT = 60
AT_FDCWD, RENAME_EXCHANGE = -100, 2


def exchange_directories(path):
    time.sleep(0.02)
    return LIBC.renameat2(
        AT_FDCWD, f"{path}/a".encode(), AT_FDCWD, f"{path}/b".encode(), RENAME_EXCHANGE
    )


def get_directory_name():
    try:
        return os.path.basename(os.getcwd())
    except FileNotFoundError:
        return "ENOENT"


def run_round(cluster, name):
    local_path, remote_path = cluster.get_path(0, name), cluster.get_path(1, name)
    for path in ("a/a", "b/a"):
        os.makedirs(f"{remote_path}/{path}")
    os.chdir(f"{local_path}/b")
    caller_id = cluster.start_caller(exchange_directories, remote_path)
    time.sleep(random.uniform(0.01, 0.03))
    if not IS_CONTROL:
        get_outcome(os.rename, f"{local_path}/a/a", f"{local_path}/b")
    if cluster.wait_for_caller(caller_id, 30) != 0:
        raise RuntimeError(f"the exchange in name={name} has failed")
    if (result := get_directory_name()) != "a":
        time.sleep(1)
        result += f", and after 1 s {get_directory_name()}"
    os.chdir("/")
    return result


def run_case():
    with start_cluster("--servers=1", "--rtt=2ms", "-o", "busy_poll=0") as cluster:
        results = collections.Counter(run_round(cluster, f"r{i}") for i in range(ROUND_COUNT))
        return {"a": ROUND_COUNT}, dict(results)


run_reproducer(run_case)
