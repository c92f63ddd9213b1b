"""`admin declare-lost` and `fsck` abort a server that is copying a shard, after many revocations.

Trigger: the cluster has revoked 160 client credentials. Server 2 is down for a while, and returns
just after server 0 has died for good. The shard waits, and the operator runs `declare-lost 0`.
Server 2 must then copy the shard. With --fsck, server 0 stays up and `fsck` runs during the copy.

Expected: server 2 keeps running, and the command succeeds.
Control: 10 credentials are revoked.
"""

import json
import sys
import time

from support.cluster import start_cluster
from support.files import MIB, write_random_file
from support.processes import is_process_running, run_epochfs
from support.runner import IS_CONTROL, run_reproducer

REVOCATION_COUNT = 10 if IS_CONTROL else 160
USES_FSCK = "--fsck" in sys.argv
# Exceeds the log of a server with this --disk-limit, so that server 2 needs a copy.
DISK_LIMIT = "2GiB"
FILE_BYTES = 600 * MIB


def revoke_credentials(cluster):
    authority_path = cluster.directory / "authority"
    for index in range(REVOCATION_COUNT):
        output_path = cluster.work_directory / f"former-{index}.pem"
        options = ["--role=client", "--root", f"--name=former-{index}", f"--output={output_path}"]
        run_epochfs("credential", "issue", authority_path, *options)
    listing = json.loads(run_epochfs("credential", "list", authority_path, "--json").stdout)
    credential_ids = [row["credential_id"] for row in listing if row["name"].startswith("former-")]
    # One `credential revoke` sends all marked ids. A command for each takes a minute longer.
    for credential_id in credential_ids[1:]:
        (authority_path / "issued" / f"{credential_id}.revoked").touch()
    options = cluster.get_admin_options()
    run_epochfs("credential", "revoke", authority_path, credential_ids[0], *options)


def run_case():
    options = ["--servers=3", "--shards=1", "--mounts=1", "--edges=0", "--rtt=1ms"]
    with start_cluster(*options, "--bandwidth=0", "-o", "disk_cache=0") as cluster:
        for name in cluster.list_nodes("server"):
            command_line = cluster.command_lines[name]
            command_line[command_line.index("--disk-limit") + 1] = DISK_LIMIT
            cluster.restart_node(name)
            cluster.wait_until_healthy()
        revoke_credentials(cluster)
        cluster.stop_node("server-2")
        write_random_file(cluster.get_path(0, "artifact"), FILE_BYTES)
        if USES_FSCK:
            cluster.start_node("server-2")
            time.sleep(1.5)
            result = run_epochfs("fsck", cluster.get_mount_path(0), check=False)
        else:
            cluster.kill_node("server-0")
            cluster.start_node("server-2")
            result = cluster.run_admin("declare-lost", 0, "--timeout=20s", check=False)
        print(result.stdout, result.stderr, cluster.read_log("server-2").splitlines()[-1][:300])
        return {"is_running": True, "exit_status": 0}, {
            "is_running": is_process_running(cluster.pids["server-2"]),
            "exit_status": result.returncode,
        }


run_reproducer(run_case)
