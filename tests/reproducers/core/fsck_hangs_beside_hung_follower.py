"""`fsck` never ends, and prints nothing, while the disk of one follower hangs.

Trigger: all reads and writes of the disk of server 1, a follower and one of three, block. The
operator sees a `degraded` shard, and runs `fsck`. With --control that server is stopped instead.

Expected: `fsck` warns of "a replica that did not answer" and ends with `incomplete`
(docs/damage.md#finding-damage).
"""

import os

from support.cluster import start_cluster
from support.disks import move_node_to_nested_disk
from support.files import MIB, write_file
from support.processes import EPOCHFS, require_within, run_with_timeout
from support.runner import IS_CONTROL, run_reproducer

TIMEOUT_SECONDS = 45


def check_fsck():
    options = ["--servers=3", "--shards=1", "--mounts=1", "--edges=0", "--rtt=1ms"]
    with start_cluster(*options) as cluster:
        block_disk = move_node_to_nested_disk(cluster, "server-1")
        cluster.wait_until_healthy()
        require_within(
            lambda: cluster.get_admin_status()["shards"][0]["leader"] == 0, 60, "server 0 to lead"
        )
        write_file(cluster.get_path(0, "file"), os.urandom(MIB))
        if IS_CONTROL:
            cluster.stop_node("server-1")
        else:
            block_disk()
        exit_status, report = run_with_timeout(
            [EPOCHFS, "fsck", cluster.get_mount_path(0)], TIMEOUT_SECONDS
        )
        print(report)
        print("state:", cluster.get_admin_status()["shards"][0]["state"])
        if exit_status is None:
            return "incomplete.", f"no result after {TIMEOUT_SECONDS} s"
        return "incomplete.", report.split()[-1]


run_reproducer(check_fsck)
