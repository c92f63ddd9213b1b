"""`import` sends the tree to a removed and revoked server, and reports it as committed.

Trigger: server 0 is replaced and its credential is revoked. Its machine then runs a test of an
earlier backup. The cluster file of the import lists only the new server, which answers.
Expected: the imported file is on the production mount.
Control: the old machine stays stopped.
"""

import json
import shutil

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    options = ["--servers=1", "--shards=1", "--spare-servers=1", "--mounts=1", "--edges=0"]
    with start_cluster(*options, "--rtt=2ms", "--lease=3s") as cluster:
        old_address, new_address = map(cluster.get_address, ("server-0", "server-1"))
        backup_path = cluster.work_directory / "backup"
        cluster.stop_node("server-0")
        shutil.copytree(cluster.get_data_path("server-0"), backup_path)
        cluster.start_node("server-0")
        cluster.run_admin("replace-server", 0, new_address)
        cluster.run_admin("status", "--wait=100s")
        cluster.stop_node("server-0")

        config_path = cluster.work_directory / "updated.toml"
        config_text = (cluster.directory / "cluster.toml").read_text()
        config_path.write_text(config_text.replace(old_address, new_address))
        admin_options = ["--config", config_path, *cluster.get_admin_options()[2:]]
        authority = cluster.directory / "authority"
        rows = json.loads(run_epochfs("credential", "list", authority, "--json").stdout)
        credential_id = next(row["credential_id"] for row in rows if row["name"] == "server-0")
        run_epochfs("credential", "revoke", authority, credential_id, *admin_options)
        # The import runs on another machine than the revocation.
        (cluster.directory / "credentials/admin.pem.revocations").unlink(missing_ok=True)

        if not IS_CONTROL:
            shutil.rmtree(cluster.get_data_path("server-0"))
            shutil.copytree(backup_path, cluster.get_data_path("server-0"))
            cluster.start_node("server-0")
            cluster.run_admin("sessions")  # The original cluster file leads to the old machine.

        source_path = cluster.work_directory / "source"
        source_path.mkdir()
        (source_path / "file").write_text("imported")
        print(run_epochfs("import", source_path, "/tree", *admin_options).stdout, end="")
        return "imported", cluster.run_shell(f"cat {cluster.get_path(0, 'tree/file')}", 60)


run_reproducer(run_case)
