"""Read errors during a start make a majority's intact logs unavailable for good.

Trigger: all three servers crash after a save. At their next start, one block of each log gives EIO
until the server has moved that log to `damaged/`. With --edges, the same hits the three edges of a
mount that has died with them. With --stores it hits the MANIFEST of each server, whose log no
longer begins at its first entry. With --control the errors end before the start.

Expected: after the errors have ended, another mount reads the saved file without an operator.
"""

import os
import signal
import sys
import time

from support.cluster import start_cluster
from support.disks import move_node_to_own_disk
from support.files import KIB, read_file, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer
from support.sectors import DISK_BYTES, UnreadableBlock

HAS_EDGES = "--edges" in sys.argv
PATTERN = "*/current/store/MANIFEST-*" if "--stores" in sys.argv else "*/current/log/*.segment"
FIRST_SEGMENTS = "data/*/shard-0/current/log/0000000000000000.segment"
TIMEOUT_SECONDS = 30


def check_saved_file():
    options = ["--servers=1"] if HAS_EDGES else ["--servers=3", "--edges=0"]
    with start_cluster(*options, "--shards=1", "--lease=3s") as cluster:
        names = cluster.list_nodes("edge" if HAS_EDGES else "server")
        cluster.stop_node("mount-0")
        for name in names:
            move_node_to_own_disk(cluster, name, str(DISK_BYTES))
        cluster.wait_until_healthy()
        cluster.start_node("mount-0")
        while "--stores" in sys.argv and list(cluster.directory.glob(FIRST_SEGMENTS)):
            write_file(cluster.get_path(0, "padding"), os.urandom(4096 * KIB))
        os.mkdir(cluster.get_path(0, "build"))
        cluster.flush_mount(0)
        data = os.urandom(64 * KIB)
        write_file(cluster.get_path(0, "build/file"), data)
        cluster.stop_node("mount-0", signal.SIGKILL)
        for name in names:
            cluster.kill_node(name)

        blocks = []
        for name in names:
            (path,) = cluster.get_data_path(name).glob(PATTERN)
            blocks.append(UnreadableBlock(cluster, name, path, 0))
        for name, block in zip(names, blocks):
            if IS_CONTROL:
                block.end_errors()
            cluster.start_node(name)
        if not IS_CONTROL:
            require_within(
                lambda: all("storage is damaged" in cluster.read_log(name) for name in names), 30
            )
            time.sleep(1)
            for block in blocks:
                block.end_errors()

        reader_id = cluster.start_caller(
            lambda: int(read_file(cluster.get_path(1, "build/file")) != data)
        )
        exit_code = cluster.wait_for_caller(reader_id, TIMEOUT_SECONDS)
        print(*cluster.read_log(names[0]).splitlines()[-8:], sep="\n")
        outcomes = {0: "saved data", None: f"no result after {TIMEOUT_SECONDS} s"}
        return "saved data", outcomes.get(exit_code, "other data or an error")


run_reproducer(check_saved_file)
