"""One old disk and a transient read error on another server lose a saved file silently.

Trigger: server 1 is stopped, copied and started. Server 2 is down during a later save. Servers 0
and 1 then crash, and server 1 gets its copy. Servers 0, 1 and 2 start in that order, and one block
of the log of server 0 gives EIO for 10 s. With --snapshot the copy is one of the running server.
With --control the error ends before the start.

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
from support.processes import is_process_running, run_command, run_epochfs, wait_until
from support.runner import IS_CONTROL, run_reproducer
from support.sectors import DISK_BYTES, UnreadableBlock

ERROR_SECONDS = 5
TIMEOUT_SECONDS = 40


def compare_file(path, expected_data):
    try:
        return int(read_file(path) != expected_data)
    except FileNotFoundError:
        return 2


def copy_server_1(cluster, copy_path):
    if "--snapshot" in sys.argv:
        cluster.send_signal("server-1", signal.SIGSTOP)
        run_command("cp", "-a", cluster.get_data_path("server-1"), copy_path)
        cluster.send_signal("server-1", signal.SIGCONT)
    else:
        cluster.stop_node("server-1")
        run_command("cp", "-a", cluster.get_data_path("server-1"), copy_path)
        cluster.start_node("server-1")
    cluster.wait_until_healthy()


def check_saved_file():
    with start_cluster("--servers=3", "--shards=1", "--edges=0", "--lease=3s") as cluster:
        names = cluster.list_nodes("server")
        cluster.stop_node("mount-0")
        cluster.stop_node("mount-1")
        move_node_to_own_disk(cluster, "server-0", str(DISK_BYTES))
        cluster.wait_until_healthy()
        copy_path = cluster.work_directory / "copy"
        copy_server_1(cluster, copy_path)
        cluster.start_node("mount-0")
        write_file(cluster.get_path(0, "earlier"), b"earlier")
        cluster.kill_node("server-2")
        data = os.urandom(64 * KIB)
        write_file(cluster.get_path(0, "saved"), data)
        cluster.stop_node("mount-0")
        for name in ("server-0", "server-1"):
            cluster.kill_node(name)
        shutil.rmtree(cluster.get_data_path("server-1"))
        copy_path.rename(cluster.get_data_path("server-1"))
        path = max(cluster.get_data_path("server-0").glob("*/current/log/*.segment"))
        block = UnreadableBlock(cluster, "server-0", path, 0)
        if IS_CONTROL:
            block.end_errors()
        cluster.start_node("server-0")
        cluster.start_node("server-1")
        time.sleep(ERROR_SECONDS)
        cluster.start_node("server-2")
        time.sleep(ERROR_SECONDS)
        block.end_errors()
        for name in names:
            if not is_process_running(cluster.pids[name]):
                cluster.start_node(name)

        is_healthy = wait_until(cluster.is_healthy, TIMEOUT_SECONDS, 0.5)
        for name in names:
            print(name, *cluster.read_log(name).splitlines()[-5:], sep="\n")
        print("retired:", *cluster.directory.glob("data/*/*/current/retired-log"))
        if not is_healthy:
            return "saved data", "the shard does not start"
        cluster.start_node("mount-1")
        reader_id = cluster.start_caller(compare_file, cluster.get_path(1, "saved"), data)
        exit_code = cluster.wait_for_caller(reader_id, TIMEOUT_SECONDS)
        print(run_epochfs("fsck", cluster.get_path(1), check=False).stdout, end="")
        outcomes = {0: "saved data", 2: "ENOENT", None: f"no result after {TIMEOUT_SECONDS} s"}
        return "saved data", outcomes.get(exit_code, "other data or an error")


run_reproducer(check_saved_file)
