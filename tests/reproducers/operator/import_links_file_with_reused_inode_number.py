"""`import` gives a public file the content of a deleted private file, and succeeds.

Trigger: during the import, a file with two names, both in 0700 directories, is deleted after its
copy. A new public file with two names then gets its inode number, as is usual on ext4. The import
is paused meanwhile, to fix the order.
Expected: another user reads the content of the public file from its copy. With
--no-birth-time the source reports no birth times, so the import skips that file and fails.
Control: the private file is deleted after the public one is created.
"""

import os
import signal
import sys
from pathlib import Path

from support.cluster import start_cluster
from support.disks import mount_new_image
from support.processes import EPOCHFS, require_within, run_command
from support.runner import IS_CONTROL, run_reproducer

HAS_BIRTH_TIME = "--no-birth-time" not in sys.argv


def has_open_file(pid, paths):
    try:
        return any(Path(os.readlink(link)) in paths for link in Path(f"/proc/{pid}/fd").iterdir())
    except FileNotFoundError:
        return False


def create_linked_file(paths, text):
    paths[0].write_text(text)
    os.link(*paths)
    return paths[0].stat().st_ino


def remove_linked_file(paths):
    for path in paths:
        path.unlink()


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--edges=0", "--rtt=2ms") as cluster:
        disk_path = cluster.work_directory / "disk"
        inode_option = "-I256" if HAS_BIRTH_TIME else "-I128"
        mount_new_image(cluster.work_directory / "disk.img", disk_path, "1G", inode_option)
        source_path = disk_path / "source"
        # The import visits the directory with the higher inode number first.
        public_path, private_path = source_path / "public", source_path / "private"
        (public_path / "output").mkdir(parents=True)
        private_path.mkdir(0o700)
        large_paths = [public_path / f"large-{index}" for index in range(4)]
        for path in large_paths:
            path.write_bytes(os.urandom(30 << 20))
        (disk_path / "cache").mkdir(0o700)
        private_paths = [private_path / "file", disk_path / "cache/private"]
        private_inode_number = create_linked_file(private_paths, "secret")

        process = cluster.start_process(
            EPOCHFS, "import", source_path, "/copy", "--sessions=1", *cluster.get_admin_options()
        )
        require_within(
            lambda: has_open_file(process.pid, large_paths), 30, "the copy of a large file", 0.001
        )
        process.send_signal(signal.SIGSTOP)
        if not IS_CONTROL:
            remove_linked_file(private_paths)
        inode_number = create_linked_file(
            [public_path / "output/file", disk_path / "cache/public"], "public"
        )
        if IS_CONTROL:
            remove_linked_file(private_paths)
        elif inode_number != private_inode_number:
            raise RuntimeError(f"ext4 did not reuse inode_number={private_inode_number}")
        process.send_signal(signal.SIGCONT)

        exit_status = process.wait(60)
        path = cluster.get_path(0, "copy/public/output/file")
        if not HAS_BIRTH_TIME and not IS_CONTROL:
            return (1, False), (exit_status, os.path.exists(path))
        result = run_command("cat", path, user=65534, group=65534, extra_groups=[], check=False)
        return (0, "public"), (exit_status, result.stdout + result.stderr)


run_reproducer(run_case)
