"""Concurrent `credential revoke` commands succeed, but `admin.pem.revocations` lacks some ids.

Trigger: server 0 is replaced, and 16 unused server credentials are revoked concurrently. A copy
of a backup then runs with one of them at the old address, while the member is down.
Expected: `import` with that administrator's credential refuses the revoked server.
Control: the commands run sequentially.
"""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

from support.cluster import start_cluster
from support.processes import EPOCHFS, run_epochfs, run_with_timeout
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    options = ["--servers=1", "--shards=1", "--spare-servers=1", "--mounts=0", "--edges=0"]
    with start_cluster(*options) as cluster:
        authority_path = cluster.directory / "authority"
        credential_directory = cluster.directory / "credentials"
        backup_path = cluster.work_directory / "backup"
        cluster.stop_node("server-0")
        shutil.copytree(cluster.get_data_path("server-0"), backup_path)
        cluster.start_node("server-0")
        cluster.run_admin("replace-server", 0, cluster.get_address("server-1"))
        cluster.run_admin("status", "--wait=100s")
        for index in range(15):
            options = [f"--name=old-{index}", f"--output={credential_directory}/old-{index}.pem"]
            run_epochfs("credential", "issue", authority_path, "--role=server", *options)
        rows = json.loads(run_epochfs("credential", "list", authority_path, "--json").stdout)
        ids = {row["name"]: row["credential_id"] for row in rows if row["role"] == "server"}
        del ids["server-1"]

        config_text = (cluster.directory / "cluster.toml").read_text()
        config_path = cluster.work_directory / "member.toml"
        config_path.write_text(
            config_text.replace(*map(cluster.get_address, ("server-0", "server-1")))
        )

        def revoke_credential(credential_id):
            options = ["--config", config_path, "--credential", credential_directory / "admin.pem"]
            result = run_epochfs("credential", "revoke", authority_path, credential_id, *options)
            print(result.stdout + result.stderr, end="")

        with ThreadPoolExecutor(1 if IS_CONTROL else len(ids)) as executor:
            list(executor.map(revoke_credential, ids.values()))
        stored_ids = (credential_directory / "admin.pem.revocations").read_text().split()
        missing_names = [name for name in ids if ids[name] not in stored_ids]
        print(f"missing_names={missing_names}")

        for name in cluster.list_nodes("server"):
            cluster.stop_node(name)
        shutil.rmtree(cluster.get_data_path("server-0"))
        shutil.copytree(backup_path, cluster.get_data_path("server-0"))
        revoked_path = cluster.work_directory / "revoked.pem"
        shutil.copy(credential_directory / f"{[*missing_names, 'server-0'][0]}.pem", revoked_path)
        command_line = cluster.command_lines["server-0"]
        command_line[command_line.index("--credential") + 1] = str(revoked_path)
        cluster.start_node("server-0")
        source_path = cluster.work_directory / "source"
        source_path.mkdir()
        (source_path / "secret").write_text("secret")
        exit_status, output = run_with_timeout(
            [EPOCHFS, "import", source_path, "/copy", *cluster.get_admin_options()], 8
        )
        print(f"import: exit_status={exit_status} {output}")
        return "refused", "imported" if exit_status == 0 else "refused"


run_reproducer(run_case, needs_disk=True)
