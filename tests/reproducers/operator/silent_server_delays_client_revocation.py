"""`credential revoke` of a client first waits one timeout for each server credential ever revoked.

Trigger: 12 unused server credentials are revoked. One of three servers then stops answering, and a
mount's credential is revoked.
Expected: the mount loses its access within 20 s.
Control: those server credentials are not revoked.
"""

import json
import signal

from support.cluster import start_cluster
from support.processes import EPOCHFS, run_epochfs, wait_until
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=3", "--shards=1", "--mounts=1", "--edges=0") as cluster:
        authority_path = cluster.directory / "authority"
        revoke_arguments = ["credential", "revoke", authority_path, *cluster.get_admin_options()]
        for index in range(12):
            options = [f"--name=old-{index}", f"--output={cluster.work_directory}/{index}.pem"]
            result = run_epochfs("credential", "issue", authority_path, "--role=server", *options)
            if not IS_CONTROL:
                run_epochfs(*revoke_arguments, result.stdout.split()[2])
        rows = json.loads(run_epochfs("credential", "list", authority_path, "--json").stdout)
        credential_id = next(row["credential_id"] for row in rows if row["name"] == "mount-0")
        file_path = cluster.get_mount_path(0) / "file"

        def is_write_refused():
            try:
                file_path.write_text("data")
            except OSError:
                return True
            return False

        cluster.send_signal("server-2", signal.SIGSTOP)
        file_path.write_text("data")
        process = cluster.start_process(EPOCHFS, *revoke_arguments, credential_id)
        is_refused = wait_until(is_write_refused, 20, 0.2)
        print(f"revoke: exit_status={process.poll()}")
        return "refused", "refused" if is_refused else "saved"


run_reproducer(run_case)
