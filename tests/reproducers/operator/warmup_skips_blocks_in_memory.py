"""`warmup` succeeds without writing a tree to the disk cache, so a remount downloads it again.

Trigger: a tree of 30 MiB was read earlier. Other reads have evicted it from a disk cache of 64 MiB,
but it is still in the daemon's memory. With --control the mount is restarted before the `warmup`.

Expected: after `warmup` and a remount, reading the tree downloads less than 3 MiB.
"""

import os

from support.cluster import start_cluster
from support.files import MIB
from support.processes import run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer


def read_tree(cluster, name):
    start_bytes = cluster.get_status(0)["wan"]["received_bytes"]
    for path in (cluster.get_mount_path(0) / name).iterdir():
        path.read_bytes()
    return (cluster.get_status(0)["wan"]["received_bytes"] - start_bytes) // MIB


def run_case():
    options = ["--servers=1", "--shards=1", "--mounts=1", "--edges=0", "--rtt=10ms"]
    with start_cluster(*options, "-o", "disk_cache=64MiB") as cluster:
        for name, file_count in (("tree", 30), ("other", 80)):
            source = cluster.work_directory / name
            source.mkdir()
            for index in range(file_count):
                (source / f"file-{index}").write_bytes(os.urandom(MIB))
            run_epochfs("import", source, f"/{name}", *cluster.get_admin_options())
            read_tree(cluster, name)
        if IS_CONTROL:
            cluster.restart_node("mount-0")
        print(run_epochfs("warmup", cluster.get_path(0, "tree")).stdout, end="")
        cluster.restart_node("mount-0")
        downloaded_mib = read_tree(cluster, "tree")
        return Outcome(downloaded_mib < 3, f"expected no download; got {downloaded_mib} of 30 MiB")


run_reproducer(run_case)
