"""On a mount with subdir=project, ".." of a directory that another mount has moved out of
/project keeps leading to its old parent. `rm -rf ../output` there deletes the live project's files.

--control uses a bind mount of /project, which docs/commands.md calls equivalent.
"""

import os
import subprocess
import time

from support.cluster import start_cluster
from support.mounts import add_mount
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--rtt=2ms") as cluster:
        root = cluster.get_mount_path(0)
        for name in ("project/job", "project/output", "archive/output"):
            (root / name).mkdir(parents=True)
        (root / "project/output/result").write_text("saved")
        mount_path = cluster.get_path("project")
        if IS_CONTROL:
            os.mkdir(mount_path)
            run_command("mount", "--bind", cluster.get_path(1, "project"), mount_path)
        else:
            add_mount(cluster, mount_path, "subdir=project")
        os.chdir(f"{mount_path}/job")
        os.rename(root / "project/job", root / "archive/job")
        time.sleep(3)
        subprocess.run(["rm", "-rf", "../output"], check=False)
        return {"result_exists": True}, {"result_exists": (root / "project/output/result").exists()}


run_reproducer(run_case)
