"""`add-edge --setup` reuses a revoked credential.

Trigger: an edge is added and removed, and its credential is revoked, as docs/security.md
prescribes. The address is later added again with --setup. With --control the credential is not
revoked.

Expected: the mount connects to all 4 edges.
"""

import json
import time

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer


def check_added_edge():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--spare-edges=1", "--rtt=2ms", "--lease=4s"
    ) as cluster:
        setup_directory = cluster.work_directory / "setup"
        setup_directory.mkdir()
        authority = setup_directory / "authority"
        authority.symlink_to(cluster.directory / "authority")
        command_line = cluster.command_lines["edge-3"]
        edge_options = ["--site", "site-0", command_line[command_line.index("--listen") + 1]]
        cluster.stop_node("edge-3")
        cluster.run_admin("add-edge", *edge_options, "--setup", setup_directory)
        (bundle_directory,) = setup_directory.glob("edge-*")
        cluster.run_admin("remove-edge", *edge_options)
        if not IS_CONTROL:
            rows = json.loads(run_epochfs("credential", "list", "--json", authority).stdout)
            credential_id = next(
                row["credential_id"] for row in rows if row["name"] == bundle_directory.name
            )
            run_epochfs(
                "credential", "revoke", authority, credential_id, *cluster.get_admin_options()
            )

        print(cluster.run_admin("add-edge", *edge_options, "--setup", setup_directory).stdout)
        command_line[command_line.index("--credential") + 1] = str(
            bundle_directory / "credential.pem"
        )
        cluster.start_node("edge-3")
        time.sleep(8)
        status = run_epochfs("status", cluster.get_mount_path(0)).stdout
        line = next(line for line in status.splitlines() if line.startswith("Edges"))
        return Outcome("4 of 4" in line, f"expected 4 of 4 connected edges; got {line!r}")


run_reproducer(check_added_edge)
