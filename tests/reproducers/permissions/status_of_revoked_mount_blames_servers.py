"""`epochfs status` of a mount with a revoked credential says that the coordinator does not answer.

Trigger: the credential of a running mount is revoked.
Expected: the output names the revocation, and blames no server.
With --control, the credential is not revoked.
"""

from support.cluster import start_cluster
from support.mounts import revoke_credential, start_mount
from support.processes import run_epochfs, wait_until
from support.runner import IS_CONTROL, run_reproducer


def read_status(mount_path):
    return run_epochfs("status", mount_path, check=False).stdout


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=4ms") as cluster:
        mount_path = start_mount(cluster, "workstation")
        if not IS_CONTROL:
            revoke_credential(cluster, "workstation")
            wait_until(lambda: "revoked" in read_status(mount_path))
        text = read_status(mount_path)
        print(text)
        phrases = [phrase for phrase in ("revoked", "answer", "calls wait") if phrase in text]
        return [] if IS_CONTROL else ["revoked"], phrases


run_reproducer(run_case)
