"""`drain-server` with an empty id drains server 0.

Trigger: `admin drain-server "$ID"` with an unset variable. With --control the argument is `x`.

Expected: exit status 2, and no server is drained. A drain cannot be cancelled.
"""

from support.cluster import start_cluster
from support.runner import IS_CONTROL, Outcome, run_reproducer


def check_empty_id():
    with start_cluster(
        "--servers=4", "--replicas=3", "--shards=1", "--mounts=1", "--edges=0", "--rtt=2ms"
    ) as cluster:
        exit_status = cluster.run_admin(
            "drain-server", "x" if IS_CONTROL else "", check=False
        ).returncode
        cluster.run_admin("status", "--wait", "30s")
        states = [server["state"] for server in cluster.get_admin_status()["servers"]]
        return Outcome(
            exit_status == 2 and "removed" not in states,
            f"expected exit_status=2 and no drain; got {exit_status} and {states}",
        )


run_reproducer(check_empty_id)
