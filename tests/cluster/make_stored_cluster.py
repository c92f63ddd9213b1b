#!/usr/bin/env python3
"""Writes stored_clusters/VERSION.tar.xz, which test_upgrade.py opens with every later release.

Run it as root, once for each release. Never replace the archive of a released version. The keys in
an archive belong to this loopback cluster alone.
"""

import json
import os
import subprocess
import tempfile
from pathlib import Path

from harness import Cluster, run_epochfs, wait_until
from sample_trees import MIB, create_files, create_sample_tree, describe_tree

ARCHIVE_DIRECTORY = Path(__file__).resolve().parent / "stored_clusters"
BLOCK_BYTES = 64 * 1024


def write_tables(cluster):
    """Writes until every replica has moved records from its log to RocksDB tables."""
    # The servers compress each block alone, and xz finds the repetitions.
    content = os.urandom(BLOCK_BYTES) * 128
    stores = list(cluster.directory.glob("data/server-*/shard-*/current/store"))
    while not all(any(store.glob("*.sst")) for store in stores):
        for index, mount in enumerate(cluster.mounts):
            (mount / f"filler-{index}").write_bytes(content)
            cluster.flush(index)
            (mount / f"filler-{index}").unlink()


def get_version():
    return run_epochfs("--version").stdout.split()[1]


def create_snapshot(cluster, *trees):
    """Leaves undo records on both shards, blocks that the snapshot shares, and a schedule."""
    for tree in trees:
        for name in ("patched", "removed"):
            (tree / f"{name}-{tree.parent.name}").write_bytes(os.urandom(BLOCK_BYTES) * 3)
    cluster.flush(1)
    run_epochfs("snapshot", "create", trees[0], "stored")
    for tree in trees:
        (tree / f"removed-{tree.parent.name}").unlink()
        with open(tree / f"patched-{tree.parent.name}", "r+b") as file:
            os.pwrite(file.fileno(), b"after the snapshot", BLOCK_BYTES + 100)
    cluster.flush(1)
    run_epochfs("snapshot", "schedule", trees[0], "--every=1h", "--keep=5")
    wait_until(lambda: "scheduled-" in run_epochfs("snapshot", "list", trees[0]).stdout)


def fill_cluster(cluster):
    """Leaves committed data on two shards, and epochs that only the edge has."""
    first, second = (mount / "tree" for mount in cluster.mounts)
    first.mkdir()
    create_sample_tree(first)
    create_files(second / "second", directory_count=3, file_count=20)
    os.link(second / "shared/program", second / "second/program")
    with open(second / "sparse", "wb") as file:
        os.pwrite(file.fileno(), b"after a hole", 5 * MIB)
        os.posix_fallocate(file.fileno(), 0, MIB)
    write_tables(cluster)
    if get_version() == "0.4.0":  # No other release creates snapshots.
        create_snapshot(cluster, first, second)

    (first / "pending").mkdir()
    cluster.flush(0)
    description = describe_tree(first)
    wait_until(lambda: cluster.get_status(0)["edges"]["is_attached"])
    (first / "pending/file").write_text("saved on the edge")
    backlog = cluster.get_status(0)["backlog"]
    assert backlog["committed_sequence"] < backlog["saved_sequence"] == backlog["accepted_sequence"]
    return description | {
        os.path.normpath(f"pending/{name}"): value
        | {"first_name": os.path.normpath(f"pending/{name}")}
        for name, value in describe_tree(first / "pending").items()
    }


def write_archive(directory):
    cluster = Cluster(
        directory, servers=2, shards=2, edges=1, rtt="0ms", lease="2s", mount_options="fold_time=1h"
    )
    cluster.up()
    try:
        description = fill_cluster(cluster)
        for name in ("server-0", "server-1", "mount-0", "mount-1", "edge-0"):
            cluster.kill_node(name)
    finally:
        cluster.down()
    (directory / "tree.json").write_text(json.dumps(description))
    ARCHIVE_DIRECTORY.mkdir(exist_ok=True)
    path = ARCHIVE_DIRECTORY / f"{get_version()}.tar.xz"
    excluded = [f"--exclude={name}" for name in ("./log", "./run", "./mnt", "LOG*", "spare")]
    subprocess.run(["tar", "-cSJf", path, *excluded, "-C", directory, "."], check=True)
    print(f"Wrote {path.stat().st_size} bytes to {path}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(Path(temporary_directory))
