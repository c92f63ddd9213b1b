"""Gives a node its own disk, which can be small or blocked."""

import contextlib
import os
import time
from pathlib import Path

from support.files import list_mount_points
from support.processes import run_command


def attach_disk(cluster, name, size_bytes):
    """Restarts the server on an empty tmpfs of `size_bytes`, without --disk-limit."""
    cluster.stop_node(name)
    run_command(
        "mount", "-t", "tmpfs", "-o", f"size={size_bytes}", "tmpfs", cluster.get_data_path(name)
    )
    command_line = cluster.command_lines[name]
    command_line.pop(command_line.index("--disk-limit") + 1)
    command_line.remove("--disk-limit")
    cluster.start_node(name)
    cluster.wait_until_healthy()


def mount_new_image(image_path, path, size, *mkfs_options):
    path.mkdir()
    run_command("truncate", "-s", size, image_path)
    lazy_options = ["-E", "lazy_itable_init=1,lazy_journal_init=1"]
    run_command("mkfs.ext4", "-q", *lazy_options, *mkfs_options, image_path)
    run_command("mount", "-o", "loop,noinit_itable,noatime", image_path, path)


def move_node_to_own_disk(cluster, name, size="8G", image_directory=None):
    """Restarts `name` with its data directory on a sparse ext4 image, and returns that path."""
    cluster.stop_node(name)
    path, copy_path = cluster.get_data_path(name), cluster.work_directory / name
    path.rename(copy_path)
    mount_new_image((image_directory or cluster.work_directory) / f"{name}.img", path, size)
    run_command("cp", "-a", f"{copy_path}/.", path)
    cluster.start_node(name)
    return path


def move_node_to_nested_disk(cluster, name):
    """Returns a function that evicts the node's files from memory and then blocks its disk."""
    outer_path = cluster.work_directory / "outer"
    mount_new_image(cluster.work_directory / "outer.img", outer_path, "10G")
    path = move_node_to_own_disk(cluster, name, image_directory=outer_path)

    def block_disk():
        run_command("sync", "--file-system", path)
        for file_path in filter(Path.is_file, path.rglob("*")):
            with contextlib.suppress(FileNotFoundError), open(file_path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        freeze_disk(cluster, outer_path)
        # The loop device's worker blocks in this write, and all later requests queue behind it.
        cluster.start_shell(f"exec dd if=/dev/zero of={path}/other bs=4096 count=1 oflag=direct")
        time.sleep(0.2)

    return block_disk


def freeze_disk(cluster, path):
    """Makes all writes to the file system that is mounted at `path` block."""
    if str(path) not in list_mount_points(path):
        raise RuntimeError(f"path={path} is not a mount point")
    cluster.cleanups.callback(run_command, "fsfreeze", "--unfreeze", path, check=False)
    run_command("fsfreeze", "--freeze", path)
