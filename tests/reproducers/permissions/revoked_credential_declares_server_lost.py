"""A revoked credential can run `admin declare-lost` after a crash of the servers.

Trigger: a root-capable credential is revoked. All three servers are killed and two start again, so
the shard waits for the third. The holder of the revoked credential declares that one lost.
Expected: the command is refused, and the shard keeps waiting.
Control: the credential is restricted instead of revoked.
"""

import json
import signal

from support.cluster import start_cluster
from support.processes import require_within, run_epochfs
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=3", "--shards=1", "--edges=0", "--mounts=1") as cluster:
        authority = cluster.directory / "authority"
        options = ["--name=former", "--role=client", "--users=1000" if IS_CONTROL else "--root"]
        options += [f"--output={cluster.directory}/credentials/former.pem"]
        run_epochfs("credential", "issue", authority, *options)
        if not IS_CONTROL:
            rows = json.loads(run_epochfs("credential", "list", authority, "--json").stdout)
            credential_id = next(row["credential_id"] for row in rows if row["name"] == "former")
            run_epochfs(
                "credential", "revoke", authority, credential_id, *cluster.get_admin_options()
            )

        for name in cluster.list_nodes("server"):
            cluster.stop_node(name, signal.SIGKILL)
        for name in ("server-0", "server-1"):
            cluster.start_node(name)
        require_within(lambda: cluster.get_admin_status().get("awaited_servers"), 60, "the outage")

        result = run_epochfs(
            "admin", "declare-lost", 2, *cluster.get_admin_options("former"), check=False
        )
        print(result.stdout + result.stderr, end="")
        status = cluster.get_admin_status()
        return "the shard waits", "the shard runs" if "shards" in status else "the shard waits"


run_reproducer(run_case)
