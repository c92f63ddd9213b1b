"""Makes one block of a file unreadable, and readable again, on a node's own ext4 image."""

import os

from support.files import MIB
from support.processes import run_command

DISK_BYTES = 512 * MIB
TAIL_BYTES = MIB


class UnreadableBlock:
    """Moves the block to the end of the disk, and removes that end from the device."""

    def __init__(self, cluster, name, file_path, block_index):
        self.disk_path = cluster.get_data_path(name)
        self.image_path = cluster.work_directory / f"{name}.img"
        block_bytes = os.statvfs(self.disk_path).f_bsize
        with open(file_path, "rb") as file:
            self.content = os.pread(file.fileno(), block_bytes, block_index * block_bytes)
        self.offset = DISK_BYTES - TAIL_BYTES // 2
        run_command("umount", self.disk_path)
        request = f"bmap {file_path.relative_to(self.disk_path)} {block_index}"
        request += f" {self.offset // block_bytes}"
        run_command("debugfs", "-w", "-R", request, self.image_path)
        run_command("mount", "-o", "loop,noinit_itable,noatime", self.image_path, self.disk_path)
        self.resize_device(DISK_BYTES - TAIL_BYTES)

    def resize_device(self, size_bytes):
        os.truncate(self.image_path, size_bytes)
        device_path = run_command("findmnt", "-n", "-o", "SOURCE", self.disk_path).stdout.strip()
        run_command("losetup", "--set-capacity", device_path)

    def end_errors(self):
        with open(self.image_path, "r+b") as image:
            os.pwrite(image.fileno(), self.content, self.offset)
        self.resize_device(DISK_BYTES)
