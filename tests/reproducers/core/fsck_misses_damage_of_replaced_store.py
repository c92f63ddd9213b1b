"""`fsck` names no damage if the damaged store is replaced during the check.

Trigger: the sectors with the headers of server 1's blob files become unreadable while it runs.
`fsck` finds that, and the replica replaces its store while the check still reads its blocks.
With --control the sectors stay readable.

Expected: `fsck` fails even if the damage is repaired before it ends, and its last word is
`damaged` (docs/damage.md#finding-damage).
"""

import os

from support.cluster import start_cluster
from support.disks import move_node_to_own_disk
from support.files import MIB, write_file
from support.processes import EPOCHFS, run_command, run_with_timeout
from support.runner import IS_CONTROL, run_reproducer

DISK_BYTES = 1024 * MIB
TAIL_BYTES = MIB
BLOB_FILE_COUNT = 3


def move_headers_to_tail(disk_path, image_path):
    """Moves the first block of each blob file to the end of the disk."""
    block_bytes = os.statvfs(disk_path).f_bsize
    headers = {
        path.relative_to(disk_path): path.read_bytes()[:block_bytes]
        for path in disk_path.glob("shard-0/current/store/*.blob")
    }
    run_command("umount", disk_path)
    first_number = (DISK_BYTES - TAIL_BYTES // 2) // block_bytes
    for block_number, (path, header) in enumerate(headers.items(), first_number):
        run_command("debugfs", "-w", "-R", f"bmap {path} 0 {block_number}", image_path)
        run_command("debugfs", "-w", "-R", f"setb {block_number}", image_path)
        with image_path.open("r+b") as image:
            os.pwrite(image.fileno(), header, block_number * block_bytes)
    run_command("mount", "-o", "loop,noinit_itable,noatime", image_path, disk_path)


def remove_tail(disk_path, image_path):
    os.truncate(image_path, DISK_BYTES - TAIL_BYTES)
    device_path = run_command("findmnt", "-n", "-o", "SOURCE", disk_path).stdout.strip()
    run_command("losetup", "--set-capacity", device_path)
    for path in disk_path.glob("shard-0/current/store/*.blob"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def check_fsck():
    options = ["--servers=3", "--shards=1", "--mounts=1", "--edges=0", "--rtt=1ms"]
    with start_cluster(*options) as cluster:
        for name in cluster.list_nodes("server"):
            cluster.command_lines[name] += ["--scrub-rate", "1GiB"]
            cluster.restart_node(name)
        disk_path = move_node_to_own_disk(cluster, "server-1", str(DISK_BYTES))
        image_path = cluster.work_directory / "server-1.img"
        for index in range(BLOB_FILE_COUNT):
            write_file(cluster.get_path(0, str(index)), os.urandom(20 * MIB))
            cluster.wait_until_healthy()
            cluster.restart_node("server-1")  # A stopping server writes a blob file.
        cluster.stop_node("server-1")
        move_headers_to_tail(disk_path, image_path)
        cluster.start_node("server-1")
        cluster.wait_until_healthy()
        if not IS_CONTROL:
            remove_tail(disk_path, image_path)
        report = run_with_timeout([EPOCHFS, "fsck", cluster.get_mount_path(0)], 100)[1]
        print(report)
        return "clean." if IS_CONTROL else "damaged.", report.split()[-1]


run_reproducer(check_fsck)
