"""One sparse file above the output file system's size limit aborts the whole `admin export`.

Trigger: an evicted session has saved a sparse file of 32 TiB and then a small file. The output
directory is on ext4.
Expected: the export has the data of both files, and `changes.jsonl` has a device's numbers.
Control: the sparse file has 1 TiB.
"""

import json
import os
import stat

from support.cluster import start_cluster
from support.disks import mount_new_image
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer


def read_exported_range(output_directory, change, offset, size_bytes):
    with open(output_directory / change["content"], "rb") as file:
        if not change["content"].startswith("packed/"):
            return os.pread(file.fileno(), size_bytes, offset)
        for range_offset, range_bytes in change["written_ranges"]:
            data = file.read(range_bytes)
            if range_offset <= offset < range_offset + range_bytes:
                return data[offset - range_offset :][:size_bytes]
    return None


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=4ms", "--lease=3s") as cluster:
        mount_path = cluster.get_mount_path(0)
        (mount_path / "committed").write_text("committed")
        (mount_path / "sparse").write_text("base")
        cluster.flush_mount(0)
        session_option = f"--session={cluster.get_status(0)['session']['session_id']}"
        cluster.partition_nodes("site-0")
        size_bytes = (1 if IS_CONTROL else 32) << 40
        with open(mount_path / "sparse", "r+b") as file:
            file.truncate(size_bytes)
            os.pwrite(file.fileno(), b"tail", size_bytes - 4)
        os.mknod(mount_path / "device", stat.S_IFCHR | 0o600, os.makedev(1, 3))
        (mount_path / "saved").write_text("saved")
        require_within(
            lambda: cluster.run_admin("evict", session_option, check=False).returncode == 0,
            40,
            "the eviction",
            1,
        )
        cluster.heal_partitions()
        disk_path = cluster.work_directory / "disk"
        mount_new_image(cluster.work_directory / "disk.img", disk_path, "64M", "-b", "4096")
        output_directory = disk_path / "rescued"
        result = cluster.run_admin(
            "export", session_option, "--output", output_directory, check=False
        )
        print(result.stdout + result.stderr)
        names = ["changes.jsonl", "files/saved"]
        exported_names = [name for name in names if (output_directory / name).exists()]
        if exported_names != names:
            return names, exported_names
        lines = (output_directory / "changes.jsonl").read_text().splitlines()
        changes = {change["path"]: change for change in map(json.loads, lines)}
        return [0, b"base", b"tail", 1, 3], [
            result.returncode,
            read_exported_range(output_directory, changes["sparse"], 0, 4),
            read_exported_range(output_directory, changes["sparse"], size_bytes - 4, 4),
            changes["device"].get("device_major"),
            changes["device"].get("device_minor"),
        ]


run_reproducer(run_case)
