"""A remount with disk_cache=0 leaves the earlier cache on the disk.

Trigger: a mount caches 8 MiB, and is remounted with disk_cache=0 on the same state directory.
Expected: that directory holds less than 1 MiB.
Control: the remount has disk_cache=1.
"""

import os
import pathlib

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.mounts import add_mount
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--mounts=1", "--rtt=2ms") as cluster:
        write_file(cluster.get_path(0, "file"), os.urandom(8 << 20))
        for index, size in enumerate(["64MiB", "1" if IS_CONTROL else "0"]):
            daemon = add_mount(cluster, f"{cluster.directory}/extra", f"disk_cache={size}")
            read_file(f"{cluster.directory}/extra/file")
            daemon.terminate()
            daemon.wait(60)
            state_path = pathlib.Path(f"{cluster.directory}/data/extra-{index}").rename(
                f"{cluster.directory}/data/extra-{index + 1}"
            )
        return {"size_mib": 0}, {
            "size_mib": sum(path.stat().st_size for path in state_path.rglob("*")) >> 20
        }


run_reproducer(run_case)
