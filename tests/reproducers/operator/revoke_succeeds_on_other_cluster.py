"""`credential revoke` succeeds on another cluster, and the credential keeps working.

Trigger: the operator has two clusters, and revokes a credential of the first one's authority while
EPOCHFS_CONFIG and EPOCHFS_CREDENTIAL name the second. With --control they name the first.

Expected: the command fails, or the credential no longer works.
"""

import os

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer


def check_revocation():
    options = ["--servers", 1, "--shards", 1, "--mounts", 1, "--edges", 0, "--rtt", "2ms"]
    with start_cluster(*options) as cluster, start_cluster(*options) as other_cluster:
        authority, credential = (
            cluster.directory / "authority",
            cluster.work_directory / "leaked.pem",
        )
        issue_options = ["--name", "leaked", "--role", "client", "--root", "--output", credential]
        credential_id = run_epochfs(
            "credential", "issue", authority, *issue_options
        ).stdout.split()[2]
        _, config_path, _, admin_credential = (
            cluster if IS_CONTROL else other_cluster
        ).get_admin_options()
        environment = os.environ | {
            "EPOCHFS_CONFIG": str(config_path),
            "EPOCHFS_CREDENTIAL": str(admin_credential),
        }
        revocation = run_epochfs(
            "credential", "revoke", authority, credential_id, env=environment, check=False
        )
        print(revocation.stdout, run_epochfs("credential", "list", authority).stdout, sep="")
        arguments = [
            "admin",
            "sessions",
            "--config",
            cluster.directory / "cluster.toml",
            "--credential",
            credential,
        ]
        is_accepted = run_epochfs(*arguments, check=False).returncode == 0
        summary = (
            f"expected a failure or a refusal; got exit_status={revocation.returncode} "
            f"and is_accepted={is_accepted}"
        )
        return Outcome(revocation.returncode != 0 or not is_accepted, summary)


run_reproducer(check_revocation)
