"""`status` and `recover` name a file whose mapped stores were discarded only as `<inode N>`.

Trigger: the daemon is paused beyond its lease while a mapped page is dirty. With --subdirectory the
mount has `subdir=`. With --closed, no process has the file open at the time of the commands.
Expected: both print the path of the file, from the root of the file system.
"""

import mmap
import os
import signal
import sys

from support.cluster import start_cluster
from support.files import PAGE_BYTES, write_file
from support.processes import require_within
from support.runner import run_reproducer

PATH = "project/data/file"


def store_beside_pause(cluster, path):
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
    mapping[0] = 1
    cluster.send_signal("mount-0", signal.SIGSTOP)
    require_within(lambda: 'client="mount-0" expired' in cluster.read_log("server-0"), 60)
    cluster.send_signal("mount-0", signal.SIGCONT)
    require_within(lambda: "discarded the stores" in cluster.read_log("mount-0"), 60)


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--edges=0", "--rtt=4ms", "--lease=3s"
    ) as cluster:
        os.makedirs(cluster.get_path(1, os.path.dirname(PATH)))
        write_file(cluster.get_path(1, PATH), bytes(PAGE_BYTES))
        path = cluster.get_path(0, PATH)
        if "--subdirectory" in sys.argv:
            cluster.command_lines["mount-0"] += ["-o", "subdir=/project"]
            cluster.restart_node("mount-0")
            path = cluster.get_path(0, "data/file")
        if "--closed" not in sys.argv:
            os.open(path, os.O_PATH)
        caller_id = cluster.start_caller(store_beside_pause, cluster, path)
        assert cluster.wait_for_caller(caller_id, 150) == 0
        paths = cluster.get_status(0)["discarded"]["paths"]
        lines = cluster.run_mount_command("recover", 0).stdout.splitlines()
        return ([PATH], PATH), (paths, lines[2].strip())


run_reproducer(run_case)
