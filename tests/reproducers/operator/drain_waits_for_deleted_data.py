"""`replace-server` never finishes, because the planner counts a shard's idle allowance.

Trigger: a file of 200 MiB is written and deleted, so the file system holds under 1 KiB. The server
is then replaced by one with a capacity of 150 MiB. With --control the deleted file has 1 MiB.

Expected: `admin status --wait 30s` succeeds, and the old server is `removed`.
"""

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer


def check_replacement():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--edges=0", "--rtt=2ms", "--spare-servers=1"
    ) as cluster:
        command_line = cluster.command_lines["server-1"]
        command_line[command_line.index("--disk-limit") + 1] = "300MiB"
        cluster.restart_node("server-1")
        path = cluster.get_mount_path(0) / "file"
        path.write_bytes(b"x" * ((1 if IS_CONTROL else 200) << 20))
        path.unlink()
        run_epochfs("flush", path.parent)
        cluster.stop_node("mount-0")

        cluster.run_admin("replace-server", 0, command_line[command_line.index("--listen") + 1])
        print(cluster.run_admin("status", "--wait", "30s", check=False).stdout)
        state = cluster.get_admin_status()["servers"][0]["state"]
        return Outcome(
            state == "removed", f"expected the state 'removed' for server 0; got {state!r}"
        )


run_reproducer(check_replacement)
