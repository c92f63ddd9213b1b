"""One server without a route to an office blocks a dead mount's recovery, and permits its eviction.

Trigger: the packets from server 0, the leader, to the office's edges are dropped. The four other
servers reach them, and all edges run. A mount saves a file and dies.

Expected: another mount reads the file within 40 s. Until then, `admin evict` is refused.
Control: the same links of server 1, a follower, fail.
"""

from support.network_cluster import NetworkCluster
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with NetworkCluster() as cluster:
        cluster.start_nodes(5, 1, edge_count=3, mount_count=2, settings='lease = "4s"')
        cluster.wait_until_healthy()
        require_within(lambda: cluster.get_admin_status()["shards"][0]["leader"] == 0, 60)
        for name in cluster.list_nodes("edge"):
            cluster.drop_packets("server-1" if IS_CONTROL else "server-0", name)
        session_id = cluster.get_status(0)["session"]["session_id"]
        (cluster.get_mount_path(0) / "build").mkdir()
        (cluster.get_mount_path(0) / "build/file").write_text("saved")
        cluster.kill_node("mount-0")

        output = cluster.run_shell(f"cat {cluster.get_path(1, 'build/file')}", 40)
        result = cluster.run_admin("evict", "--session", session_id, check=False)
        return {"read": "saved", "is_evicted": False}, {
            "read": output,
            "is_evicted": "Evicted" in result.stdout,
        }


run_reproducer(run_case)
