"""A running mount never learns of a site's changed settings in the cluster file.

Trigger: `edge_replica_count` changes from 1 to 3, and the servers restart one at a time, in the
order of their ids. The mount's home shard is led by the last one.
Expected: within 15 s of the last restart, every mount uses three edges.
Control: the servers restart in the reverse order.
"""

import re

from support.cluster import start_cluster
from support.processes import wait_until
from support.runner import IS_CONTROL, run_reproducer


def set_edge_replica_count(cluster, replica_count):
    path = cluster.directory / "cluster.toml"
    text = re.sub(r"edge_replica_count = \d+\n", "", path.read_text())
    path.write_text(f"{text}\nedge_replica_count = {replica_count}\n")


def list_edge_counts(cluster):
    return [cluster.get_status(index)["edges"]["count"] for index in range(3)]


def run_case():
    with start_cluster(
        "--servers=3", "--shards=3", "--mounts=3", "--rtt=2ms", "-o", "busy_poll=0"
    ) as cluster:
        cluster.stop_nodes()
        set_edge_replica_count(cluster, 1)
        cluster.start_nodes()
        cluster.run_admin("status", "--wait=60s")
        for index in range(3):
            (cluster.get_mount_path(index) / f"old-{index}").write_text("old")
        if list_edge_counts(cluster) != [1, 1, 1]:
            raise RuntimeError("the mounts do not start with one edge each")

        set_edge_replica_count(cluster, 3)
        for name in sorted(cluster.list_nodes("server"), reverse=IS_CONTROL):
            cluster.restart_node(name)
            cluster.wait_until_healthy()
            cluster.run_admin("status", "--wait=60s")
        for index in range(3):
            (cluster.get_mount_path(index) / f"new-{index}").write_text("new")
        wait_until(lambda: list_edge_counts(cluster) == [3, 3, 3], 15, 1)
        return [3, 3, 3], list_edge_counts(cluster)


run_reproducer(run_case)
