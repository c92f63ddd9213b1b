"""Transient read errors in one server's log and in another's store lose a saved file silently.

Trigger: server 2 is down during some writes and a save. Servers 0 and 1 then crash. At the next
start of all three, one block of the log of server 0 and one of the MANIFEST of server 1 give EIO,
until those files have moved to `damaged/`. The log of server 1, which has the save, stays intact
and readable. With --control the errors hit the logs of both servers.

Expected: after the errors have ended, another mount reads the saved file.
"""

import os
import signal
import time

from support.cluster import start_cluster
from support.disks import move_node_to_own_disk
from support.files import KIB, MIB, read_file, write_file
from support.processes import require_within, run_epochfs
from support.runner import IS_CONTROL, run_reproducer
from support.sectors import DISK_BYTES, UnreadableBlock

LOG_PATTERN = "*/current/log/*.segment"
PATTERNS = {
    "server-0": LOG_PATTERN,
    "server-1": LOG_PATTERN if IS_CONTROL else "*/current/store/MANIFEST-*",
}
FIRST_SEGMENTS = "data/server-[01]/shard-0/current/log/0000000000000000.segment"
ERROR_SECONDS = 3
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
        for name in PATTERNS:
            move_node_to_own_disk(cluster, name, str(DISK_BYTES))
        cluster.wait_until_healthy()
        cluster.start_node("mount-0")
        cluster.kill_node("server-2")
        # A store cannot be rebuilt from a log that no longer begins at its first entry.
        while list(cluster.directory.glob(FIRST_SEGMENTS)):
            write_file(cluster.get_path(0, "padding"), os.urandom(4 * MIB))
        time.sleep(1)  # A flush of the stores that is still due would include the save.
        data = os.urandom(64 * KIB)
        write_file(cluster.get_path(0, "saved"), data)
        cluster.stop_node("mount-0")
        for name in PATTERNS:
            cluster.send_signal(name, signal.SIGKILL)
        blocks = []
        for name, pattern in PATTERNS.items():
            cluster.kill_node(name)
            path = max(cluster.get_data_path(name).glob(pattern))
            blocks.append(UnreadableBlock(cluster, name, path, 0))
        for name in cluster.list_nodes("server"):
            cluster.start_node(name)
        require_within(
            lambda: all("storage is damaged" in cluster.read_log(name) for name in PATTERNS), 30
        )
        time.sleep(ERROR_SECONDS)
        for block in blocks:
            block.end_errors()

        cluster.wait_until_healthy()
        cluster.start_node("mount-1")
        reader_id = cluster.start_caller(compare_file, cluster.get_path(1, "saved"), data)
        exit_code = cluster.wait_for_caller(reader_id, TIMEOUT_SECONDS)
        for name in cluster.list_nodes("server"):
            print(name, *cluster.read_log(name).splitlines()[-6:], sep="\n")
        print(run_epochfs("fsck", cluster.get_path(1), check=False).stdout, end="")
        outcomes = {0: "saved data", 2: "ENOENT", None: f"no result after {TIMEOUT_SECONDS} s"}
        return "saved data", outcomes.get(exit_code, "other data or an error")


run_reproducer(check_saved_file)
