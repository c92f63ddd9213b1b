"""Administrative commands fail on a healthy cluster while a removed server runs with an empty disk.

Trigger: server 0 is replaced and restarts with an empty disk, so it serves the bootstrap map. An
added server leads shard 0.
Expected: `status` reports no outage, and the other commands know the added servers and sites.
Control: server 0 stays stopped.
"""

from support.cluster import start_cluster
from support.removed_server import start_emptied_server
from support.runner import IS_CONTROL, run_reproducer


def move_leadership_off_server(cluster, server_id):
    while cluster.get_admin_status("--wait=100s", check=True)["shards"][0]["leader"] == server_id:
        cluster.restart_node(f"server-{server_id}")


def run_case():
    options = ["--servers=3", "--shards=1", "--spare-servers=2", "--mounts=1", "--edges=0"]
    with start_cluster(*options, "--rtt=2ms") as cluster:
        for server_id in (0, 1):
            address = cluster.get_address(f"server-{server_id + 3}")
            cluster.run_admin("replace-server", server_id, address)
        cluster.run_admin("add-edge", "--site=added")
        move_leadership_off_server(cluster, 2)
        cluster.stop_node("server-0")
        cluster.stop_node("server-1")
        if not IS_CONTROL:
            start_emptied_server(cluster)
        status = cluster.run_admin("status", check=False)
        declaration = cluster.run_admin("declare-lost", 4, check=False)
        eviction = cluster.run_admin("evict", "--site=added", check=False)
        print(status.stdout, status.stderr, declaration.stderr, eviction.stderr, sep="")
        actual = {
            "status reports no outage": status.returncode == 0 and "Outage" not in status.stdout,
            "declare-lost finds server 4 running": "so it is not lost" in declaration.stderr,
            "evict knows the added site": eviction.returncode == 0,
        }
        return dict.fromkeys(actual, True), actual


run_reproducer(run_case)
