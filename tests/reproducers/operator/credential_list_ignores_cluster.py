"""`credential list --config --credential` lists a credential as valid that the cluster has revoked.

Trigger: the authority's directory is a backup from before the first revocation.
Expected: the credential is listed as revoked, because the command "asks the cluster".
Control: the backup was taken after the revocation of an unrelated credential.
"""

import json
import shutil

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--edges=0") as cluster:
        authority_path = cluster.directory / "authority"
        backup_path = cluster.work_directory / "authority"
        options = cluster.get_admin_options()
        credential_ids = {
            name: run_epochfs(
                *("credential", "issue", authority_path, "--name", name, "--role=client"),
                *("--users=1000", "--output", cluster.work_directory / f"{name}.pem"),
            ).stdout.split()[2]
            for name in ("alice", "bob")
        }
        if IS_CONTROL:
            run_epochfs("credential", "revoke", authority_path, credential_ids["bob"], *options)
        shutil.copytree(authority_path, backup_path)
        run_epochfs("credential", "revoke", authority_path, credential_ids["alice"], *options)
        rows = json.loads(run_epochfs("credential", "list", backup_path, "--json", *options).stdout)
        return [True], [row["is_revoked"] for row in rows if row["name"] == "alice"]


run_reproducer(run_case)
