"""During an upgrade, one replaced edge disk and a read error lose a saved file of an old mount.

Trigger: the servers and edges are upgraded, and a mount still runs 0.4.0. Edge 2 is down during a
save. The mount then dies with the other edges, and edge 1 gets an empty disk. At the next start,
one block of the log of edge 0 gives EIO for 15 s. With --control the mount is upgraded too. With
--old-edges no node is upgraded, and edge 0 restarts once the errors have ended.

Expected: after the errors have ended, another mount reads the saved file.
"""

import os
import shutil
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
        move_node_to_own_disk(cluster, names[0], str(DISK_BYTES))
        if "--old-edges" not in sys.argv:
            cluster.upgrade_servers_and_edges()
        cluster.start_node("mount-0", EPOCHFS if IS_CONTROL else None)
        os.mkdir(cluster.get_path(0, "build"))
        cluster.flush_mount(0)
        time.sleep(1)
        cluster.kill_node(names[2])
        data = os.urandom(64 * KIB)
        write_file(cluster.get_path(0, "build/file"), data)
        cluster.stop_node("mount-0", signal.SIGKILL)
        for name in names[:2]:
            cluster.kill_node(name)
        shutil.rmtree(cluster.get_data_path(names[1]))
        (path,) = cluster.get_data_path(names[0]).glob("epochs/current/log/*.segment")
        block = UnreadableBlock(cluster, names[0], path, 0)
        for name in names:
            cluster.start_node(name)
        time.sleep(ERROR_SECONDS)
        block.end_errors()
        if not is_process_running(cluster.pids[names[0]]):
            cluster.start_node(names[0])

        reader_id = cluster.start_caller(compare_file, cluster.get_path(1, "build/file"), data)
        exit_code = cluster.wait_for_caller(reader_id, TIMEOUT_SECONDS)
        for name in ("server-0", names[0]):
            print(name, *cluster.read_log(name).splitlines()[-5:], sep="\n")
        outcomes = {0: "saved data", 2: "ENOENT", None: f"no result after {TIMEOUT_SECONDS} s"}
        return "saved data", outcomes.get(exit_code, "other data or an error")


run_reproducer(check_saved_file)
