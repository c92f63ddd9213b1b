"""A stat of a directory's old name during another mount's rename unmounts a tmpfs beneath it.

Trigger: a process calls stat on the old name every 50 ms while the rename is in progress.
Expected: the tmpfs moves with its directory.
Control: the stat follows the return of the rename.
"""

import os

from support.cluster import start_cluster
from support.files import write_file
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1") as cluster:
        mount, mover = cluster.get_path(0), cluster.get_path(1)
        os.makedirs(f"{mount}/old/scratch")
        run_command("mount", "-t", "tmpfs", "scratch", f"{mount}/old/scratch")
        write_file(f"{mount}/old/scratch/file", b"data")
        caller_id = cluster.start_caller(os.rename, f"{mover}/old", f"{mover}/new")
        while cluster.wait_for_caller(caller_id, 30 if IS_CONTROL else 0.05) is None:
            os.path.exists(f"{mount}/old")
        assert not os.path.exists(f"{mount}/old")
        return ["file"], os.listdir(f"{mount}/new/scratch")


run_reproducer(run_case)
