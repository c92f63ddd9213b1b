"""`epochfs status` lists a replica with known damage as healthy.

Trigger: a bit of one block flips on all three servers, so the damage stays, and `fsck` finds it.
With --control nothing is damaged.

Expected: a healthy replica "has no known damage" (docs/operations.md#lost-server), so a mount's
`status` lists the same healthy servers as `admin status`.
"""

import os
import re

from support.cluster import start_cluster
from support.files import BLOCK_BYTES, write_file
from support.processes import EPOCHFS, run_with_timeout, wait_until
from support.runner import IS_CONTROL, run_reproducer

DATA = os.urandom(BLOCK_BYTES)


def flip_bit(cluster, name):
    (path,) = cluster.get_data_path(name).glob("shard-0/current/store/*.blob")
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([DATA[0] ^ 1]), path.read_bytes().index(DATA))


def list_healthy_ids(cluster):
    """Returns those of `admin status` and those of a mount's `status`."""
    admin_ids = sorted(cluster.get_admin_status()["shards"][0]["healthy_servers"])
    report = cluster.run_mount_command("status", 0).stdout
    (line,) = re.findall(r"healthy on servers \[(.*)\]", report)
    return admin_ids, sorted(map(int, re.findall(r"\d+", line)))


def compare_reports():
    options = ["--servers=3", "--shards=1", "--mounts=1", "--edges=0", "--rtt=1ms"]
    with start_cluster(*options) as cluster:
        write_file(cluster.get_path(0, "saved"), DATA)
        cluster.stop_nodes()  # A stopping server writes its blob file.
        cluster.start_nodes()
        cluster.wait_until_healthy()
        for name in [] if IS_CONTROL else cluster.list_nodes("server"):
            flip_bit(cluster, name)
        print(run_with_timeout([EPOCHFS, "fsck", cluster.get_mount_path(0)], 30)[1])
        expected_ids = ([0, 1, 2], [0, 1, 2]) if IS_CONTROL else ([], [])
        wait_until(lambda: list_healthy_ids(cluster) == expected_ids)
        return expected_ids, list_healthy_ids(cluster)


run_reproducer(compare_reports)
