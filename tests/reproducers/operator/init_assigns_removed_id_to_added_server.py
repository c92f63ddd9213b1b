"""A repeated `init` says to install a removed server's directory on the machine of an added one.

Trigger: server 1 replaces server 0, whose credential is revoked. Its entry in the cluster file is
overwritten with the new address, as docs/operations.md allows, and `init` is repeated.
Expected: server 1 starts from the directory that the commands have last named for its host, and
server 0 gets no new credential.
Control: `init` is not repeated.
"""

import json
import re
import shutil

from support.cluster import start_cluster
from support.processes import EPOCHFS, require_within, run_epochfs
from support.runner import IS_CONTROL, run_reproducer

ADDED_HOST = "127.0.0.2"
ADDED_ADDRESS = f"{ADDED_HOST}:7400"


def start_added_server(cluster, instructions):
    directory = re.findall(rf"Copy (\S+) to \S+ on {ADDED_HOST}\n", instructions)[-1]
    script = (
        f"cd {directory} && . ./options && exec {EPOCHFS} server $OPTIONS --config cluster.toml "
        f"--credential credential.pem --data-directory {cluster.get_data_path('server-1')}"
    )
    return cluster.start_logged_process("server-1", "sh", "-c", script)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--mounts=0", "--edges=0") as cluster:
        setup_path = cluster.work_directory / "setup"
        authority_path = setup_path / "authority"
        config_path = cluster.directory / "cluster.toml"

        def list_unrevoked_ids():
            rows = json.loads(run_epochfs("credential", "list", authority_path, "--json").stdout)
            return [
                row["credential_id"]
                for row in rows
                if row["name"] == "server-0" and not row["is_revoked"]
            ]

        shutil.copytree(cluster.directory / "authority", authority_path)
        run_epochfs("init", config_path, setup_path)
        old_address = cluster.get_address("server-0")
        output = cluster.run_admin("replace-server", 0, ADDED_ADDRESS, "--setup", setup_path).stdout
        process = start_added_server(cluster, output)
        cluster.run_admin("status", "--wait=100s")
        cluster.stop_node("server-0")
        config_path.write_text(config_path.read_text().replace(old_address, ADDED_ADDRESS))
        for credential_id in list_unrevoked_ids():
            options = cluster.get_admin_options()
            run_epochfs("credential", "revoke", authority_path, credential_id, *options)
        if not IS_CONTROL:
            output += run_epochfs("init", config_path, setup_path).stdout
        print(output, end="")

        process.terminate()
        process.wait()
        process = start_added_server(cluster, output)
        status_process = cluster.start_logged_process(
            "admin", EPOCHFS, "admin", "status", *cluster.get_admin_options()
        )
        require_within(
            lambda: process.poll() is not None or status_process.poll() == 0, 60, "the restart"
        )
        print(cluster.read_log("server-1").splitlines()[-1])
        return {"exit_status": None, "credential_count": 0}, {
            "exit_status": process.poll(),
            "credential_count": len(list_unrevoked_ids()),
        }


run_reproducer(run_case)
