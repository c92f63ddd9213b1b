"""One broken link between two of five servers blocks mounts for as long as it lasts.

Trigger: the packets from server 1 to server 0 are dropped. All nodes run, all other links work, and
four servers are fully connected. Each of five mounts then lists the root directory and creates a
file in it.
Expected: all calls return within 45 s, because every shard has a majority.
With --control, server 1 is killed instead, which removes all of its links.
"""

import signal
import time

from support.network_cluster import NetworkCluster
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

MOUNT_COUNT = 5
TIMEOUT_SECONDS = 45


def run_case():
    with NetworkCluster() as cluster:
        cluster.start_nodes(server_count=5, shard_count=5, edge_count=3, mount_count=MOUNT_COUNT)
        require_within(
            lambda: cluster.run_admin("status", "--json").stdout.count('"leader_count":1') == 5,
            60,
            "each server leads one shard",
        )
        if IS_CONTROL:
            cluster.stop_node("server-1", signal.SIGKILL)
        else:
            cluster.drop_packets("server-1", "server-0")
        deadline = time.monotonic() + TIMEOUT_SECONDS
        processes = [
            cluster.start_shell(
                f"cd {cluster.get_mount_path(index)} && ls >/dev/null && "
                f"echo data > file-{index} && echo done"
            )
            for index in range(MOUNT_COUNT)
        ]
        outputs = [
            cluster.get_output(process, max(0, round(deadline - time.monotonic())))
            for process in processes
        ]
        print(cluster.run_admin("status", check=False).stdout)
        return "blocked_mount_count=0", f"blocked_mount_count={MOUNT_COUNT - outputs.count('done')}"


run_reproducer(run_case)
