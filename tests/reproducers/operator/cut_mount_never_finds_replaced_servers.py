"""A mount that was cut off while every server was replaced never finds the new ones.

Trigger: every server is replaced while a mount is cut off or suspended, and is stopped once it is
`removed`. The mount's --server list also names the new server. With --control the old server keeps
running.

Expected: a read returns after the cut has ended.
"""

import time

from support.cluster import start_cluster
from support.processes import run_epochfs, run_with_timeout
from support.runner import IS_CONTROL, Outcome, run_reproducer


def check_reconnection():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--spare-servers=1", "--rtt=2ms", "--lease=3s"
    ) as cluster:
        command_line = cluster.command_lines["server-1"]
        new_address = command_line[command_line.index("--listen") + 1]
        cluster.command_lines["mount-0"] += ["--server", new_address]
        cluster.restart_node("mount-0")
        path = cluster.get_mount_path(0) / "file"
        path.write_text("data")
        run_epochfs("flush", path)

        cluster.run_cluster_command("partition", "mount-0")
        cluster.run_admin("replace-server", 0, new_address)
        cluster.run_admin("status", "--wait", "30s")
        time.sleep(5)
        if not IS_CONTROL:
            cluster.stop_node("server-0")
        cluster.run_cluster_command("heal")
        result = run_with_timeout(["cat", path], 30)
        print(cluster.get_status(0)["session"])
        return Outcome(
            result == (0, "data"), f"expected (0, 'data'); got {result} (None is a timeout)"
        )


run_reproducer(check_reconnection)
