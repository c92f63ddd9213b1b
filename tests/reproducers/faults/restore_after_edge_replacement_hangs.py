"""After the documented restore of a backup from before `replace-edge`, the root directory is
blocked.

Trigger: a backup is taken while a mount has committed all its changes. An edge is replaced, and is
removed once it is no longer `retiring`. The five steps of "Back up and restore" follow.
Expected: a new mount reads the file of the backup.
With --without-plan, the copy starts without `epochfs restore`, after the mounts have ended.
With --control, no edge is replaced.
"""

import shutil
import sys
import time
import tomllib

from support.cluster import Cluster
from support.processes import require_within, run_command
from support.runner import IS_CONTROL, run_reproducer


def replace_first_edge(cluster):
    old_address = tomllib.loads((cluster.directory / "cluster.toml").read_text())["site"][0][
        "edges"
    ][0]
    command_line = cluster.command_lines["edge-3"]
    cluster.run_admin(
        "replace-edge",
        "--site",
        "site-0",
        old_address,
        command_line[command_line.index("--listen") + 1],
    )
    time.sleep(3)
    require_within(
        lambda: old_address not in cluster.run_admin("status").stdout,
        30,
        "the old edge has retired",
    )


def run_case():
    with Cluster() as cluster:
        cluster.start_nodes(
            "--servers=1", "--shards=1", "--lease=3s", "--spare-edges=1", "-o", "busy_poll=0"
        )
        server_directory, backup_directory = (
            cluster.directory / "data/server-0",
            cluster.work_directory / "backup",
        )
        (cluster.get_mount_path(0) / "file").write_text("data")
        cluster.flush_mount(0)
        cluster.stop_node("server-0")
        run_command("cp", "-a", server_directory, backup_directory)
        cluster.start_node("server-0")
        if not IS_CONTROL:
            replace_first_edge(cluster)
        cluster.stop_node("edge-3" if IS_CONTROL else "edge-0")

        names = [name for name in cluster.pids if not name.startswith("mount-")]
        for name in names:
            cluster.stop_node(name)
            shutil.rmtree(cluster.directory / "data" / name)
        backup_directory.rename(server_directory)
        has_plan = "--without-plan" not in sys.argv
        if has_plan:
            cluster.restore_servers("server-0")
        else:
            # An old daemon that reaches the emptied edges first creates logs that end its recovery.
            for name in ("mount-0", "mount-1"):
                cluster.kill_node(name)
        for name in names:
            cluster.start_node(name)
        for name in ("mount-0", "mount-1"):
            cluster.stop_node(name)
            cluster.start_node(name)
        output = cluster.run_shell(f"cat {cluster.get_mount_path(1)}/file", 40 if has_plan else 10)
        print(cluster.run_admin("sessions").stdout)
        return "data", output


run_reproducer(run_case, needs_disk=True)
