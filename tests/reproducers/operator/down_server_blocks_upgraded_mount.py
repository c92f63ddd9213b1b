"""An upgraded mount does not start while a server of 0.3.0 is down, although a majority runs.

Trigger: two of three servers and a mount are upgraded. Server 2 dies before its upgrade.
Expected: the mount starts.
Control: server 2 dies after its upgrade.
"""

from support.cluster import start_cluster
from support.files import list_mount_points
from support.processes import EPOCHFS, RELEASED_BINARY, require_within, wait_until
from support.runner import IS_CONTROL, run_reproducer

ADVICE = "waits for server_ids=[2]"
OPTIONS = ("--servers=3", "--shards=1", "--mounts=1", "--edges=0", "--rtt=2ms", "--lease=3s")


def run_case():
    with start_cluster(*OPTIONS, binary=RELEASED_BINARY) as cluster:
        cluster.stop_node("mount-0")
        for server_id in range(3 if IS_CONTROL else 2):
            cluster.restart_node(f"server-{server_id}", EPOCHFS)
            cluster.wait_until_healthy()
        cluster.kill_node("server-2")
        cluster.start_logged_process("new", EPOCHFS, *cluster.command_lines["mount-0"][1:])
        path = cluster.get_mount_path(0)
        require_within(lambda: list_mount_points(path) or ADVICE in cluster.read_log("new"), 60)
        is_mounted = bool(wait_until(lambda: list_mount_points(path), 5))
        print(cluster.read_log("new"))
        return "is_mounted=True", f"{is_mounted=}"


run_reproducer(run_case)
