"""A working directory that has left a subdir mount gives a false path after it returns with its
parent.

Expected: getcwd fails, and the directory is usable by its new path.
Control: the directory stays within the subdirectory, so getcwd succeeds.
"""

import os

from support.cluster import start_cluster
from support.files import get_outcome
from support.mounts import add_mount
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--rtt=2ms") as cluster:
        root = cluster.get_mount_path(0)
        (root / "project/parent/job").mkdir(parents=True)
        mount_path = cluster.get_path("project")
        add_mount(cluster, mount_path, "subdir=project")
        os.chdir(f"{mount_path}/parent/job")
        archive = root / ("project/archive" if IS_CONTROL else "archive")
        archive.mkdir()
        os.rename(root / "project/parent/job", archive / "job")
        os.rename(root / "project/parent", archive / "parent")
        os.rename(archive / "job", archive / "parent/job")
        os.rename(archive / "parent", root / "project/parent")
        outcome = get_outcome(os.getcwd).upper()
        os.chdir(path := f"{mount_path}/parent/job")
        expected = ["OK" if IS_CONTROL else "ENOENT", path, True]
        return expected, [outcome, os.getcwd(), os.path.samefile("..", f"{mount_path}/parent")]


run_reproducer(run_case)
