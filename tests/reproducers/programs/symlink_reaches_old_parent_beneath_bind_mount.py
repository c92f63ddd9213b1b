"""Beneath a bind mount, a symlink with ".." leads to the old parent of a moved directory.

Trigger: no fault and no race. The directory project is bind-mounted onto itself. A process works in
project/old/work, which has the symlink output -> ../output. Another mount moves that directory to
project/new. The process then writes through the symlink.
Expected: the write reaches project/new/output, or fails like a path with "..".
Control: there is no bind mount.
"""

import os
import time

from support.cluster import start_cluster
from support.files import get_outcome, read_file, write_file
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1") as cluster:
        project, remote_project = cluster.get_path(0, "project"), cluster.get_path(1, "project")
        os.makedirs(f"{project}/old/work")
        os.mkdir(f"{project}/new")
        write_file(f"{project}/old/output", b"old")
        write_file(f"{project}/new/output", b"new")
        os.symlink("../output", f"{project}/old/work/output")
        if not IS_CONTROL:
            run_command("mount", "--bind", project, project)
        os.chdir(f"{project}/old/work")
        os.rename(f"{remote_project}/old/work", f"{remote_project}/new/work")
        time.sleep(3)
        print("write:", get_outcome(write_file, "output", b"overwritten"))
        return b"old", read_file(f"{remote_project}/old/output")


run_reproducer(run_case)
