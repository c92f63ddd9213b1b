"""A server with one unreadable sector in the metadata of one store exits at every start.

Trigger: server 1, one of three, has two shards. While it is stopped, the sector with the footer of
one table of shard 1 becomes unreadable; with --manifest, a sector of that store's MANIFEST does.
With --identity the file is the store's IDENTITY, and with --map the server's cluster map.
The script starts the server again whenever it exits, as the unit does. With --control that sector
returns wrong bytes instead of EIO.

Expected: the server rebuilds the table, or moves the store to damaged/ (docs/damage.md), so both
shards become healthy without an operator.
"""

import os
import sys
import time

from support.cluster import start_cluster
from support.disks import move_node_to_own_disk
from support.files import MIB, get_outcome, read_file
from support.processes import is_process_running, run_command
from support.runner import IS_CONTROL, run_reproducer

DISK_BYTES = 1024 * MIB
TAIL_BYTES = MIB
TIMEOUT_SECONDS = 50
PATTERNS = {
    "--manifest": "shard-1/current/store/MANIFEST-*",
    "--identity": "shard-1/current/store/IDENTITY",
    "--map": "cluster-map",
}
PATTERN = next((PATTERNS[key] for key in PATTERNS if key in sys.argv), "shard-1/*/store/*.sst")


def damage_last_sector(path, disk_path, image_path):
    """Maps the file's last block to the end of the disk, and removes that end from the device."""
    block_bytes = os.statvfs(disk_path).f_bsize
    block_index = (path.stat().st_size - 1) // block_bytes
    run_command("umount", disk_path)
    block_number = (DISK_BYTES - TAIL_BYTES // 2) // block_bytes
    request = f"bmap {path.relative_to(disk_path)} {block_index} {block_number}"
    run_command("debugfs", "-w", "-R", request, image_path)
    run_command("mount", "-o", "loop,noinit_itable,noatime", image_path, disk_path)
    if not IS_CONTROL:
        os.truncate(image_path, DISK_BYTES - TAIL_BYTES)
        device_path = run_command("findmnt", "-n", "-o", "SOURCE", disk_path).stdout.strip()
        run_command("losetup", "--set-capacity", device_path)
    print(f"read of {path.name}:", get_outcome(read_file, path))


def check_repair():
    options = ["--servers=3", "--shards=2", "--mounts=1", "--edges=0", "--rtt=1ms"]
    with start_cluster(*options) as cluster:
        disk_path = move_node_to_own_disk(cluster, "server-1", str(DISK_BYTES))
        cluster.wait_until_healthy()
        cluster.stop_node("server-1")
        path = max(disk_path.glob(PATTERN))
        damage_last_sector(path, disk_path, cluster.work_directory / "server-1.img")

        cluster.start_node("server-1")
        start_count, is_healthy = 1, False
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not is_healthy and time.monotonic() < deadline:
            time.sleep(2)
            is_healthy = cluster.is_healthy()
            if not is_process_running(cluster.pids["server-1"]):
                cluster.start_node("server-1")
                start_count += 1
        time.sleep(0.5)
        print(f"start_count={start_count}; {cluster.read_log('server-1').splitlines()[-1]}")
        states = [shard["state"] for shard in cluster.get_admin_status()["shards"]]
        return ["healthy", "healthy"], states


run_reproducer(check_repair)
