"""An edge's earlier retired log moves back first, and a recovery then loses a saved file.

Trigger: each edge in turn restarts with an unreadable block in its log, and the mount refills it.
The mount saves a file and dies with its edges, whose second logs then get an unreadable block too.
The errors of the first logs end 20 s before those of the second. With --control all end at once.

Expected: after the errors have ended, another mount reads the saved file.
"""

import os
import signal
import time

from support.cluster import start_cluster
from support.disks import move_node_to_own_disk
from support.files import KIB, read_file, write_file
from support.processes import require_within, run_command
from support.runner import IS_CONTROL, run_reproducer
from support.sectors import DISK_BYTES, TAIL_BYTES

BLOCK_BYTES = 4 * KIB
FIRST_OFFSET = DISK_BYTES - TAIL_BYTES * 3 // 4
SECOND_OFFSET = DISK_BYTES - TAIL_BYTES // 4
TIMEOUT_SECONDS = 60


class EdgeDisk:
    """Like UnreadableBlock, for several blocks that become readable in the order of offsets."""

    def __init__(self, cluster, name):
        self.path = move_node_to_own_disk(cluster, name, str(DISK_BYTES))
        self.image_path = cluster.work_directory / f"{name}.img"
        self.blocks = {}

    def make_log_unreadable(self, offset):
        (path,) = self.path.glob("epochs/current/log/*.segment")
        block_bytes = os.statvfs(self.path).f_bsize
        self.blocks[offset] = read_file(path)[:block_bytes]
        run_command("umount", self.path)
        os.truncate(self.image_path, DISK_BYTES)
        request = f"bmap {path.relative_to(self.path)} 0 {offset // block_bytes}"
        run_command("debugfs", "-w", "-R", request, self.image_path)
        run_command("mount", "-o", "loop,noinit_itable,noatime", self.image_path, self.path)
        self.resize_device(DISK_BYTES - TAIL_BYTES)

    def resize_device(self, size_bytes):
        os.truncate(self.image_path, size_bytes)
        with open(self.image_path, "r+b") as image:
            for offset in (offset for offset in self.blocks if offset < size_bytes):
                os.pwrite(image.fileno(), self.blocks[offset], offset)
        device_path = run_command("findmnt", "-n", "-o", "SOURCE", self.path).stdout.strip()
        run_command("losetup", "--set-capacity", device_path)


def compare_file(path, expected_data):
    try:
        return int(read_file(path) != expected_data)
    except FileNotFoundError:
        return 2


def wait_for_retirements(cluster, name, retirement_count):
    require_within(lambda: cluster.read_log(name).count("storage is damaged") >= retirement_count)


def check_saved_file():
    with start_cluster("--servers=1", "--shards=1", "--lease=3s") as cluster:
        cluster.stop_node("mount-0")
        disks = {name: EdgeDisk(cluster, name) for name in cluster.list_nodes("edge")}
        cluster.start_node("mount-0")
        os.mkdir(cluster.get_path(0, "build"))
        for name, disk in disks.items():
            write_file(cluster.get_path(0, f"build/{name}"), b"earlier")
            cluster.kill_node(name)
            disk.make_log_unreadable(FIRST_OFFSET)
            cluster.start_node(name)
            wait_for_retirements(cluster, name, 1)
            time.sleep(3)
        cluster.flush_mount(0)
        data = os.urandom(64 * KIB)
        write_file(cluster.get_path(0, "build/file"), data)
        cluster.stop_node("mount-0", signal.SIGKILL)
        for name in disks:
            cluster.kill_node(name)
        for disk in disks.values():
            disk.make_log_unreadable(SECOND_OFFSET)
        for name in disks:
            cluster.start_node(name)
        for name in disks:
            wait_for_retirements(cluster, name, 2)
        if not IS_CONTROL:
            for disk in disks.values():
                disk.resize_device(FIRST_OFFSET + BLOCK_BYTES)
        time.sleep(20)
        for disk in disks.values():
            disk.resize_device(DISK_BYTES)

        reader_id = cluster.start_caller(compare_file, cluster.get_path(1, "build/file"), data)
        exit_code = cluster.wait_for_caller(reader_id, TIMEOUT_SECONDS)
        for name in ("server-0", "edge-0"):
            print(name, *cluster.read_log(name).splitlines()[-6:], sep="\n")
        outcomes = {0: "saved data", 2: "ENOENT", None: f"no result after {TIMEOUT_SECONDS} s"}
        return "saved data", outcomes.get(exit_code, "other data or an error")


run_reproducer(check_saved_file)
