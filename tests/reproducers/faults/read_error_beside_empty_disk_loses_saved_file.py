"""One replaced disk and a transient read error on another server lose a saved file silently.

Trigger: server 2 is down during a save. Servers 0 and 1 then crash, and server 1 gets an empty
disk. At the next start of all three, one block of the log of server 0 gives EIO for 8 s. With
--control that error ends before the start. With --keep-disk server 1 keeps its disk. With
--declare-lost it stays down until the error has ended, and is declared lost meanwhile.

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
from support.processes import is_process_running, run_epochfs
from support.runner import IS_CONTROL, run_reproducer
from support.sectors import DISK_BYTES, UnreadableBlock

IS_DECLARED_LOST = "--declare-lost" in sys.argv
ERROR_SECONDS = 8
TIMEOUT_SECONDS = 30


def compare_file(path, expected_data):
    try:
        return int(read_file(path) != expected_data)
    except FileNotFoundError:
        return 2


def check_saved_file():
    with start_cluster("--servers=3", "--shards=1", "--edges=0", "--lease=3s") as cluster:
        cluster.stop_node("mount-0")
        cluster.stop_node("mount-1")
        move_node_to_own_disk(cluster, "server-0", str(DISK_BYTES))
        cluster.wait_until_healthy()
        cluster.start_node("mount-0")
        write_file(cluster.get_path(0, "earlier"), b"earlier")
        cluster.kill_node("server-2")
        data = os.urandom(64 * KIB)
        write_file(cluster.get_path(0, "saved"), data)
        cluster.stop_node("mount-0")
        for name in ("server-0", "server-1"):
            cluster.kill_node(name, signal.SIGKILL)
        if "--keep-disk" not in sys.argv:
            shutil.rmtree(cluster.get_data_path("server-1"))
        path = max(cluster.get_data_path("server-0").glob("*/current/log/*.segment"))
        block = UnreadableBlock(cluster, "server-0", path, 0)
        if IS_CONTROL:
            block.end_errors()
        for name in cluster.list_nodes("server"):
            if name != "server-1" or not IS_DECLARED_LOST:
                cluster.start_node(name)
        time.sleep(ERROR_SECONDS)
        if IS_DECLARED_LOST:
            result = cluster.run_admin("declare-lost", 1, "--timeout=15s", check=False)
            print(result.stdout, result.stderr)
        block.end_errors()
        for name in cluster.list_nodes("server"):
            if not is_process_running(cluster.pids[name]):
                cluster.start_node(name)

        cluster.wait_until_healthy()
        cluster.start_node("mount-1")
        reader_id = cluster.start_caller(compare_file, cluster.get_path(1, "saved"), data)
        exit_code = cluster.wait_for_caller(reader_id, TIMEOUT_SECONDS)
        for name in cluster.list_nodes("server"):
            print(name, *cluster.read_log(name).splitlines()[-4:], sep="\n")
        print(run_epochfs("fsck", cluster.get_path(1), check=False).stdout, end="")
        outcomes = {0: "saved data", 2: "ENOENT", None: f"no result after {TIMEOUT_SECONDS} s"}
        return "saved data", outcomes.get(exit_code, "other data or an error")


run_reproducer(check_saved_file)
