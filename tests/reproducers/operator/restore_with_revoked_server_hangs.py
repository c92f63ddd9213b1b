"""A restore does not start, and `admin status` advises `declare-lost` for servers that are running.

Trigger: after a backup, server 1 is replaced and its credential is revoked, as the documents
advise. The backup is then restored onto servers 0 to 2 by the documented steps.
Expected: the shard gets a leader, or `admin status` names the revocation as the cause. With
--control the credential is not revoked.
"""

import json
import shutil

from support.cluster import start_cluster
from support.processes import require_within, run_epochfs, wait_until
from support.runner import IS_CONTROL, make_outcome, run_reproducer


def run_case():
    with start_cluster(
        "--servers=3", "--spare-servers=1", "--shards=1", "--mounts=0", "--edges=0", "--rtt=2ms"
    ) as cluster:
        data_path, backup_path = cluster.directory / "data", cluster.work_directory / "backup"
        cluster.stop_nodes()
        shutil.copytree(data_path, backup_path)
        cluster.start_nodes()
        cluster.run_admin("replace-server", 1, cluster.get_address("server-3"))
        require_within(lambda: "is removed from the cluster" in cluster.read_log("server-1"))
        if not IS_CONTROL:
            authority = cluster.directory / "authority"
            rows = json.loads(run_epochfs("credential", "list", authority, "--json").stdout)
            credential_id = next(row["credential_id"] for row in rows if row["name"] == "server-1")
            run_epochfs(
                "credential", "revoke", authority, credential_id, *cluster.get_admin_options()
            )
        cluster.stop_nodes()
        shutil.rmtree(data_path)
        shutil.copytree(backup_path, data_path)
        shutil.rmtree(data_path / "server-3")
        for name in cluster.list_nodes("server"):
            cluster.start_node(name)
        wait_until(cluster.is_healthy, 20)
        result = cluster.run_admin("status", check=False)
        output = result.stdout + result.stderr
        print(output)
        is_correct = result.returncode == 0 or "revoked" in output
        return make_outcome(is_correct, "a leader or the cause", f"exit_status={result.returncode}")


run_reproducer(run_case)
