"""After a rollback, an unused edge stays `retiring`, and `admin status --wait` never succeeds.

Trigger: the leader of shard 0 is upgraded from 0.3.0, an edge is replaced, and that server is
stopped at once and returns to 0.3.0. With --control it restarts with the new release.

Expected: `admin status --wait 40s` succeeds, because no session uses the old edge.
"""

from support.cluster import start_cluster
from support.processes import EPOCHFS, RELEASED_BINARY
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    options = ["--servers=3", "--shards=1", "--spare-edges=1", "--rtt=2ms"]
    with start_cluster(*options, binary=RELEASED_BINARY) as cluster:
        cluster.restart_node("server-0", EPOCHFS)
        cluster.run_admin("status", "--wait", "60s")
        addresses = map(cluster.get_address, ["edge-0", "edge-3"])
        cluster.run_admin("replace-edge", "--site", "site-0", *addresses)
        cluster.restart_node("server-0", EPOCHFS if IS_CONTROL else RELEASED_BINARY)
        result = cluster.run_admin("status", "--wait", "40s", check=False)
        print(result.stdout)
        return "exit_status=0", f"exit_status={result.returncode}"


run_reproducer(run_case)
