"""A working directory that has left a subdir mount stays unreachable after it returns with its
parent: ".." gives ENOENT, and getcwd gives a path through .epochfs-unreachable.

--control uses a bind mount of /project, which docs/commands.md calls equivalent.
--getcwd-only omits the lookup of "..", which restores the path.
"""

import os
import sys

from support.cluster import start_cluster
from support.mounts import add_mount
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--rtt=2ms") as cluster:
        root = cluster.get_mount_path(0)
        (root / "project/parent/job").mkdir(parents=True)
        mount_path = cluster.get_path("project")
        if IS_CONTROL:
            os.mkdir(mount_path)
            run_command("mount", "--bind", cluster.get_path(1, "project"), mount_path)
        else:
            add_mount(cluster, mount_path, "subdir=project")
        os.chdir(f"{mount_path}/parent/job")
        os.rename(root / "project/parent/job", root / "job")
        os.rename(root / "project/parent", root / "parent")
        os.rename(root / "job", root / "parent/job")
        os.rename(root / "parent", root / "project/parent")
        return {"has_parent": True, "path": "parent/job"}, {
            "has_parent": "--getcwd-only" in sys.argv or os.path.isdir(".."),
            "path": os.getcwd().removeprefix(f"{mount_path}/")[:20],
        }


run_reproducer(run_case)
