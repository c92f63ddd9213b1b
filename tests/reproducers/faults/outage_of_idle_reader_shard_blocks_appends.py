"""An append on a healthy shard blocks throughout the outage of an idle reader's home shard.

Trigger: five servers, three replicas. A mount whose session is on shard 3 keeps a log open, and has
already released its lease. Servers 0 and 3 stop, which leaves only that shard without a majority.
The log, its directory and the writer's session are on other shards.
Expected: the writer's next append returns.
Control: the reader has closed the log.
"""

import os
import time

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, run_reproducer

LEASE_SECONDS = 4


def run_case():
    options = ("--servers=5", "--replicas=3", "--shards=5", "--mounts=5", "--rtt=2ms")
    with start_cluster(*options, f"--lease={LEASE_SECONDS}s") as cluster:
        shard_ids = [cluster.get_status(index)["session"]["session_id"] >> 48 for index in range(5)]
        write_file(path := cluster.get_path(shard_ids.index(1), "log"), b"x")
        reader = os.open(cluster.get_path(shard_ids.index(3), "log"), os.O_RDONLY)
        if IS_CONTROL:
            os.close(reader)
        writer = os.open(path, os.O_WRONLY | os.O_APPEND)
        os.write(writer, b"x")
        cluster.kill_node("server-0")
        cluster.kill_node("server-3")
        time.sleep(3)
        caller_id = cluster.start_caller(os.write, writer, b"x")
        return 1, cluster.wait_for_caller(caller_id, 6 * LEASE_SECONDS)


run_reproducer(run_case)
