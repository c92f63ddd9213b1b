"""A revoked credential works again after the documented restore, although it is listed as revoked.

Trigger: back up the servers, revoke a root-capable credential, and follow the five steps of "Back
up and restore" in docs/operations.md.
Expected: a new mount with that credential is refused while `credential list` shows it as revoked.
With --control, the revocation precedes the backup.
"""

import glob
import json
import shutil
import subprocess

from support.cluster import start_cluster
from support.files import create_object, read_file
from support.mounts import issue_credential, revoke_credential, start_mount
from support.processes import run_epochfs
from support.runner import IS_CONTROL, run_reproducer


def copy_directory(source_path, target_path):
    subprocess.run(["cp", "-a", source_path, target_path], check=True, timeout=60)


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--rtt=4ms", "--lease=4s", "-o", "busy_poll=0"
    ) as cluster:
        server_path, backup_path = (
            f"{cluster.directory}/data/server-0",
            f"{cluster.directory}/backup",
        )
        create_object(f"{cluster.get_path(0)}/key", 0, 0o600, b"secret")
        issue_credential(cluster, "stolen", "--root")
        if IS_CONTROL:
            revoke_credential(cluster, "stolen")
        cluster.stop_nodes()
        copy_directory(server_path, backup_path)
        cluster.start_nodes()
        revoke_credential(cluster, "stolen")

        cluster.stop_nodes()
        for path in [server_path, *glob.glob(f"{cluster.directory}/data/edge-*")]:
            shutil.rmtree(path)
        copy_directory(backup_path, server_path)
        cluster.start_nodes()

        rows = json.loads(
            run_epochfs("credential", "list", f"{cluster.directory}/authority", "--json").stdout
        )
        is_revoked = next(row["is_revoked"] for row in rows if row["name"] == "stolen")
        try:
            result = f"the mount reads {read_file(start_mount(cluster, 'stolen') + '/key')}"
        except RuntimeError as error:
            if "revoked" not in str(error):
                raise
            result = "the mount is refused"
        return "is_revoked=True and the mount is refused", f"is_revoked={is_revoked} and {result}"


run_reproducer(run_case)
