"""One damaged byte in its --revocation-file keeps a server from starting.

Trigger: a credential is revoked, and one byte of that file then changes on one of three servers.
Expected: the server starts and becomes healthy, because a damaged disk needs no action, and its
shards and its peers have the revocations too.
Control: one byte of its cluster-map file changes instead.
"""

from support.cluster import start_cluster
from support.processes import run_epochfs, wait_until
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=3", "--shards=1", "--mounts=1", "--edges=0") as cluster:
        authority_path = cluster.directory / "authority"
        credential_id = run_epochfs(
            *("credential", "issue", authority_path, "--name=alice", "--role=client"),
            *("--users=1000", "--output", cluster.work_directory / "alice.pem"),
        ).stdout.split()[2]
        run_epochfs(
            "credential", "revoke", authority_path, credential_id, *cluster.get_admin_options()
        )
        cluster.stop_node("server-2")
        path = cluster.directory / "credentials/server-2.pem.revocations"
        if IS_CONTROL:
            path = cluster.get_data_path("server-2") / "cluster-map"
        content = bytearray(path.read_bytes())
        content[-3] ^= 1
        path.write_bytes(content)
        process = cluster.start_node("server-2")
        if wait_until(lambda: process.poll() is not None, 3):
            return "a healthy server", cluster.read_log("server-2").splitlines()[-1]
        cluster.wait_until_healthy()
        return "a healthy server", "a healthy server"


run_reproducer(run_case)
