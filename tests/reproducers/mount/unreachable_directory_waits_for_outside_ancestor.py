"""In a directory that has left a subdir mount, each stat waits for an ancestor outside the mount.

Trigger: mount 0 moves a working directory to /archive. Mount 1, in another office, changes the mode
of /archive, and that office is cut off. The process then repeats a stat of a cached file.
Expected: the calls return or fail, because their path does not contain /archive.
Control: a bind mount of /project.
"""

import os
import time
from contextlib import suppress

from support.cluster import start_cluster
from support.mounts import add_mount
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer

CALL_COUNT = 3
CHANGE_COUNT = 100
TIMEOUT_SECONDS = 10


def repeat_stat():
    for _ in range(CALL_COUNT):
        start_time = time.monotonic()
        with suppress(OSError):
            os.stat("file")
        print(f"duration_seconds={time.monotonic() - start_time:.3f}")


def run_case():
    with start_cluster("--servers=1", "--sites=2", "--rtt=2ms") as cluster:
        root = cluster.get_mount_path(0)
        os.mkdir(archive_path := cluster.get_path(1, "archive"))
        (root / "project/job").mkdir(parents=True)
        (root / "project/job/file").touch()
        mount_path = cluster.get_path("project")
        if IS_CONTROL:
            os.mkdir(mount_path)
            add_mount(cluster, cluster.get_path("root"), "subdir=/")
            run_command("mount", "--bind", cluster.get_path("root", "project"), mount_path)
        else:
            add_mount(cluster, mount_path, "subdir=project")
        os.chdir(f"{mount_path}/job")
        os.rename(root / "project/job", root / "archive/job")
        repeat_stat()
        for index in range(CHANGE_COUNT):
            os.chmod(archive_path, 0o775 if index % 2 else 0o755)
        cluster.partition_nodes("site-1")
        return 0, cluster.wait_for_caller(cluster.start_caller(repeat_stat), TIMEOUT_SECONDS)


run_reproducer(run_case)
