"""A power loss after `epochfs restore` loses the files that were copied from the backup.

Trigger: the backup is copied to a new disk, the plan is applied, and the disk loses power.
Expected: the copy equals the backup, apart from its cluster maps.
Control: the operator syncs the disk before the power loss.
"""

import fcntl
import os
import struct

from support.cluster import start_cluster
from support.disks import mount_new_image
from support.files import write_file
from support.processes import run_command, run_epochfs
from support.runner import IS_CONTROL, run_reproducer

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def simulate_power_loss(image_path, path):
    descriptor = os.open(path, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)
    run_command("umount", path)
    run_command("mount", "-o", "loop", image_path, path)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--mounts=1", "--edges=0") as cluster:
        write_file(cluster.get_path(0, "file"), b"saved")
        cluster.stop_node("mount-0")
        cluster.stop_node("server-0")
        backup_path = cluster.get_data_path("server-0")
        image_path, disk_path = cluster.work_directory / "image", cluster.work_directory / "disk"
        mount_new_image(image_path, disk_path, "2G")
        run_command("cp", "-a", backup_path, disk_path / "copy")
        run_epochfs(
            *("restore", cluster.work_directory / "plan", disk_path / "copy", "--replace"),
            f"--config={cluster.directory}/cluster.toml",
            f"--authority={cluster.directory}/authority",
        )
        if IS_CONTROL:
            run_command("sync", "--file-system", disk_path)
        simulate_power_loss(image_path, disk_path)

        options = ["--recursive", "--brief", "--exclude=cluster-map", "--exclude=restore-pending"]
        return (
            "",
            run_command("diff", *options, backup_path, disk_path / "copy", check=False).stdout,
        )


run_reproducer(run_case)
