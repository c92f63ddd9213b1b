"""A retired store replaces the newer one that release 0.4.0 has filled during a rollback.

Trigger: each of three servers starts alone with this release, cannot read its MANIFEST, and moves
its store to `damaged/`. All roll back to 0.4.0, which refills the stores from the logs. A file is
saved, and the logs are compacted. The read errors have ended when all servers start with this
release again. With --control they end before the first start.

Expected: a mount reads the saved file.
"""

import os

from support.cluster import start_cluster
from support.disks import move_node_to_own_disk
from support.files import KIB, MIB, read_file, write_file
from support.processes import EPOCHFS, RELEASED_BINARY_0_4_0, require_within
from support.runner import IS_CONTROL, run_reproducer
from support.sectors import DISK_BYTES, UnreadableBlock

FIRST_SEGMENTS = "data/*/shard-0/current/log/0000000000000000.segment"
TIMEOUT_SECONDS = 30


def start_with_read_error(cluster, name):
    (path,) = cluster.get_data_path(name).glob("*/current/store/MANIFEST-*")
    block = UnreadableBlock(cluster, name, path, 0)
    if not IS_CONTROL:
        cluster.start_node(name, EPOCHFS)
        link_path = path.parent.parent / "retired-store"
        require_within(lambda: link_path.exists() and (path.parent / "FLUSHED").exists(), 60)
        cluster.stop_node(name)
    block.end_errors()


def check_saved_file():
    options = ["--servers=3", "--shards=1", "--mounts=1", "--edges=0", "--rtt=1ms", "--lease=3s"]
    with start_cluster(*options, binary=RELEASED_BINARY_0_4_0) as cluster:
        names = cluster.list_nodes("server")
        cluster.stop_node("mount-0")
        for name in names:
            move_node_to_own_disk(cluster, name, str(DISK_BYTES))
        cluster.wait_until_healthy()
        for name in names:
            cluster.stop_node(name)
        for name in names:
            start_with_read_error(cluster, name)

        for name in names:
            cluster.start_node(name, RELEASED_BINARY_0_4_0)
        cluster.wait_until_healthy()
        cluster.start_node("mount-0")
        data = os.urandom(64 * KIB)
        write_file(cluster.get_path(0, "file"), data)
        while list(cluster.directory.glob(FIRST_SEGMENTS)):
            write_file(cluster.get_path(0, "padding"), os.urandom(4 * MIB))
        for name in ["mount-0", *names]:
            cluster.stop_node(name)

        for name in names:
            cluster.start_node(name, EPOCHFS)
        try:
            cluster.wait_until_healthy(TIMEOUT_SECONDS)
        except RuntimeError:
            print(*cluster.read_log(names[0]).splitlines()[-8:], sep="\n")
            return "is_saved=True", "the shard does not start"
        cluster.start_node("mount-0", EPOCHFS)
        return "is_saved=True", f"is_saved={read_file(cluster.get_path(0, 'file')) == data}"


run_reproducer(check_saved_file)
