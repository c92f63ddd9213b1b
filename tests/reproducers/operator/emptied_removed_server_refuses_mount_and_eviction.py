"""While a removed server runs with an empty disk, no mount of an added site starts, and `admin
evict` cannot address the sessions of an added shard.

Trigger: as in bug 673, server 0 is replaced and restarts with an empty disk, so it serves the
bootstrap map. The mount and the command also list a running member.
Expected: the mount starts, and `evict` reaches the shard, which refuses because the session is
active. Control: server 0 stays stopped.
"""

from support.cluster import start_cluster
from support.mounts import start_mount
from support.removed_server import start_emptied_server
from support.runner import IS_CONTROL, run_reproducer

SHARD_ID_SHIFT = 48
ADDED_SHARD_ID = 3


def open_session_on_added_shard(cluster):
    while True:
        for index in range(4):
            cluster.restart_node(f"mount-{index}")
            session_id = int(cluster.get_status(index)["session"]["session_id"])
            if session_id >> SHARD_ID_SHIFT == ADDED_SHARD_ID:
                return session_id


def run_case():
    options = ["--servers=3", "--shards=3", "--spare-servers=3", "--mounts=4", "--edges=0"]
    with start_cluster(*options, "--rtt=2ms", "-o", "busy_poll=0") as cluster:
        for server_id in (0, 1):
            address = cluster.get_address(f"server-{server_id + 3}")
            cluster.run_admin("replace-server", server_id, address)
        cluster.run_admin("add-server", cluster.get_address("server-5"))
        cluster.run_admin("add-edge", "--site=added")
        cluster.run_admin("status", "--wait=100s")
        session_id = open_session_on_added_shard(cluster)
        cluster.stop_node("server-0")
        cluster.stop_node("server-1")
        if not IS_CONTROL:
            start_emptied_server(cluster)
        eviction = cluster.run_admin("evict", f"--session={session_id}", check=False)
        print(eviction.stderr, end="")
        actual = {"evict reaches the shard": "is active" in eviction.stderr, "mount starts": True}
        try:
            start_mount(cluster, "workstation", site="added")
        except RuntimeError as error:
            print(error)
            actual["mount starts"] = False
        return dict.fromkeys(actual, True), actual


run_reproducer(run_case)
