"""After a restore, `credential revoke` succeeds but omits the recorded revocations of servers.

Trigger: a server's and a client's credential are revoked after a backup, which is then restored
without the revocation files. The client's revocation is repeated while one of three servers is
down. That server later returns.
Expected: the command fails, or the cluster refuses both credentials again.
Control: all servers run during the command.
"""

import json
import shutil

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, make_outcome, run_reproducer


def run_case():
    with start_cluster("--servers=3", "--shards=1", "--mounts=0", "--edges=0") as cluster:
        authority_path = cluster.directory / "authority"
        backup_path = cluster.work_directory / "backup"
        credential_ids = {}
        for role, *options in (["server"], ["client", "--root"]):
            options += [f"--name=old-{role}", f"--output={cluster.work_directory / role}.pem"]
            result = run_epochfs("credential", "issue", authority_path, f"--role={role}", *options)
            credential_ids[role] = result.stdout.split()[2]

        def run_credential_command(command, argument, check=True):
            options = cluster.get_admin_options()
            return run_epochfs(
                "credential", command, authority_path, argument, *options, check=check
            )

        cluster.stop_nodes()
        shutil.copytree(cluster.directory / "data", backup_path)
        cluster.start_nodes()
        for credential_id in credential_ids.values():
            run_credential_command("revoke", credential_id)
        cluster.stop_nodes()
        shutil.rmtree(cluster.directory / "data")
        shutil.copytree(backup_path, cluster.directory / "data")
        for path in cluster.directory.glob("credentials/server-*.revocations"):
            path.unlink()
        cluster.start_nodes()
        cluster.wait_until_healthy()

        if not IS_CONTROL:
            cluster.stop_node("server-2")
        result = run_credential_command("revoke", credential_ids["client"], check=IS_CONTROL)
        print(result.stdout + result.stderr, end="")
        cluster.start_nodes()
        cluster.wait_until_healthy()
        rows = json.loads(run_credential_command("list", "--json").stdout)
        names = [row["name"] for row in rows if row["is_revoked"]]
        expected_names = ["old-client", "old-server"]
        return make_outcome(
            result.returncode != 0 or names == expected_names, expected_names, names
        )


run_reproducer(run_case)
