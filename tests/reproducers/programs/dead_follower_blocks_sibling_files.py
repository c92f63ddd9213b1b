"""An unreachable mount that has one log open blocks the other files of its directory on two mounts.

Trigger: mount 1 has a log open and is cut off. Mount 0 appends to the log, and mount 2 reads it.
Expected: only calls on the log wait. Mount 1 has never used the other files, and leases none.
Control: mount 1 closes the log before the cut.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.runner import IS_CONTROL, make_outcome, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--mounts=3") as cluster:
        writer, follower, reader = (cluster.get_path(index, "logs") for index in range(3))
        os.mkdir(writer)
        write_file(f"{writer}/sibling", b"x")
        log = os.open(f"{writer}/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        followed = os.open(f"{follower}/log", os.O_RDONLY)
        if IS_CONTROL:
            os.close(followed)
        for name in ("log", "log", "sibling", "new"):  # Recalls the leases of mount 1.
            write_file(f"{writer}/{name}", b"x", "ab")
        os.unlink(f"{writer}/new")
        cluster.partition_nodes("mount-1")
        pool = ThreadPoolExecutor(8)
        pool.submit(os.write, log, b"y")
        time.sleep(0.2)
        pool.submit(read_file, f"{reader}/log")
        time.sleep(1)
        calls = {
            "create on mount 0": pool.submit(write_file, f"{writer}/new", b"x"),
            "read on mount 2": pool.submit(read_file, f"{reader}/sibling"),
        }
        time.sleep(10)
        blocked_calls = [name for name, call in calls.items() if not call.done()]
        cluster.heal_partitions()
        pool.shutdown()
        return make_outcome(not blocked_calls, "no call blocked for 10 s", blocked_calls)


run_reproducer(run_case)
