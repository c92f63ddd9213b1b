"""During an upgrade, transient read errors on the edges lose a saved file of an old mount.

Trigger: the servers and edges are upgraded, and a mount still runs 0.4.0. It saves a file and dies
with its edges. At their next start, one block of each log gives EIO for 15 s. With --control the
mount is upgraded too. With --old-edges no node is upgraded, and the edges restart until they run.

Expected: after the errors have ended, another mount reads the saved file.
"""

import os
import signal
import sys
import time

from support.cluster import start_cluster
from support.disks import move_node_to_own_disk
from support.files import KIB, read_file, write_file
from support.processes import EPOCHFS, RELEASED_BINARY_0_4_0, is_process_running
from support.runner import IS_CONTROL, run_reproducer
from support.sectors import DISK_BYTES, UnreadableBlock

ERROR_SECONDS = 15
TIMEOUT_SECONDS = 60


def compare_file(path, expected_data):
    try:
        return int(read_file(path) != expected_data)
    except FileNotFoundError:
        return 2


def check_saved_file():
    options = ["--servers=1", "--shards=1", "--lease=3s"]
    with start_cluster(*options, binary=RELEASED_BINARY_0_4_0) as cluster:
        names = cluster.list_nodes("edge")
        cluster.stop_node("mount-0")
        for name in names:
            move_node_to_own_disk(cluster, name, str(DISK_BYTES))
        if "--old-edges" not in sys.argv:
            cluster.upgrade_servers_and_edges()
        cluster.start_node("mount-0", EPOCHFS if IS_CONTROL else None)
        os.mkdir(cluster.get_path(0, "build"))
        cluster.flush_mount(0)
        time.sleep(1)
        data = os.urandom(64 * KIB)
        write_file(cluster.get_path(0, "build/file"), data)
        cluster.stop_node("mount-0", signal.SIGKILL)
        for name in names:
            cluster.kill_node(name)
        blocks = []
        for name in names:
            (path,) = cluster.get_data_path(name).glob("epochs/current/log/*.segment")
            blocks.append(UnreadableBlock(cluster, name, path, 0))
        for name in names:
            cluster.start_node(name)
        time.sleep(ERROR_SECONDS)
        for name, block in zip(names, blocks):
            block.end_errors()
            if not is_process_running(cluster.pids[name]):
                cluster.start_node(name)

        reader_id = cluster.start_caller(compare_file, cluster.get_path(1, "build/file"), data)
        exit_code = cluster.wait_for_caller(reader_id, TIMEOUT_SECONDS)
        for name in ("server-0", names[0]):
            print(name, *cluster.read_log(name).splitlines()[-5:], sep="\n")
        outcomes = {0: "saved data", 2: "ENOENT", None: f"no result after {TIMEOUT_SECONDS} s"}
        return "saved data", outcomes.get(exit_code, "other data or an error")


run_reproducer(check_saved_file)
