"""One of five servers is down during an upgrade, and no upgraded machine can mount any more.

Trigger: server 4 of a 0.3.0 cluster dies. The four others are upgraded. A workstation installs the
package and mounts again.

Expected: the mount works, or else it names that server and the remedy, and works once the server
has started with the new release.
Control: server 4 dies after its upgrade.
"""

import time

from support.cluster import start_cluster
from support.files import list_mount_points
from support.processes import EPOCHFS, RELEASED_BINARY, wait_until
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--shards=1", "--mounts=1", "--edges=0", binary=RELEASED_BINARY) as cluster:
        if not IS_CONTROL:
            cluster.kill_node("server-4")
        for server_id in range(5 if IS_CONTROL else 4):
            cluster.restart_node(f"server-{server_id}", EPOCHFS)
            time.sleep(4)
        cluster.kill_node("server-4")
        cluster.stop_node("mount-0")
        cluster.start_logged_process("new", EPOCHFS, *cluster.command_lines["mount-0"][1:])
        path = cluster.get_mount_path(0)
        advice = "waits for server_ids=[4]; start, drain or replace them"
        wait_until(lambda: list_mount_points(path) or advice in cluster.read_log("new"), 20)
        if advice in cluster.read_log("new"):
            cluster.start_node("server-4", EPOCHFS)
        is_mounted = bool(wait_until(lambda: list_mount_points(path), 20))
        print(cluster.read_log("new"))
        return "is_mounted=True", f"{is_mounted=}"


run_reproducer(run_case)
