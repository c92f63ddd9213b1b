"""`mkdir -p` unmounts a tmpfs whose mount point another mount has moved earlier.

Trigger: no fault and no race. A tmpfs is mounted on old/output. Another mount moves that directory
to new/output. Later, `mkdir -p new/output/objects` runs on the first mount.
Expected: the tmpfs stays mounted, and keeps its file.
Control: the other mount renames the directory within its parent.
"""

import os
import time

from support.cluster import start_cluster
from support.files import write_file
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1") as cluster:
        mount, mover = cluster.get_path(0), cluster.get_path(1)
        new_name = "old/renamed" if IS_CONTROL else "new/output"
        os.makedirs(f"{mount}/old/output")
        os.mkdir(f"{mount}/new")
        run_command("mount", "-t", "tmpfs", "output", f"{mount}/old/output")
        write_file(f"{mount}/old/output/file", b"data")
        os.rename(f"{mover}/old/output", f"{mover}/{new_name}")
        time.sleep(3)
        assert os.listdir(f"{mount}/{new_name}") == ["file"]
        run_command("mkdir", "-p", f"{mount}/{new_name}/objects")
        return ["file", "objects"], sorted(os.listdir(f"{mount}/{new_name}"))


run_reproducer(run_case)
