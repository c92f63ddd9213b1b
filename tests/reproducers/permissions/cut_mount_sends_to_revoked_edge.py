"""A cut-off mount sends file data to a revoked edge after its lease has run out.

Trigger: edge-0 is down while a file is saved on the other two. The office is cut off, and the
credential of edge-0 is revoked. Three lease periods later, edge-0 starts with that credential.
Expected: its data directory never contains the file's data.
With --control, the office is not cut off.
"""

import os
import time

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.mounts import revoke_credential
from support.processes import get_status, run_epochfs
from support.runner import IS_CONTROL, run_reproducer


def contains_bytes(directory, pattern):
    return any(
        pattern in read_file(f"{parent}/{name}")
        for parent, _, names in os.walk(directory)
        for name in names
    )


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--rtt=4ms", "--lease=2s", "-o", "busy_poll=0"
    ) as cluster:
        mount_path = cluster.get_path(0)
        os.mkdir(f"{mount_path}/project")
        write_file(f"{mount_path}/project/public", b"public")
        run_epochfs("flush", mount_path)
        cluster.kill_node("edge-0")
        time.sleep(0.5)
        secret = os.urandom(3000)
        write_file(f"{mount_path}/project/key", secret)

        if not IS_CONTROL:
            cluster.partition_nodes("site-0")
        revoke_credential(cluster, "edge-0")
        time.sleep(1 if IS_CONTROL else 6)
        if not IS_CONTROL and get_status(mount_path)["session"]["is_lease_valid"]:
            raise RuntimeError("the lease is still valid")
        cluster.start_node("edge-0")
        time.sleep(3)
        has_data = contains_bytes(f"{cluster.directory}/data/edge-0", secret[1000:1032])
        return "revoked_edge_has_data=False", f"revoked_edge_has_data={has_data}"


run_reproducer(run_case)
