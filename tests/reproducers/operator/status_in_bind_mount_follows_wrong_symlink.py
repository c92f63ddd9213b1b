"""`status PATH` in a bind mount of a subdirectory describes another mount.

Trigger: project/ of mount 0 is bind-mounted, as for a container. It has a directory cache/. The
root of the file system has a symlink with the same name, which points to mount 1. There is no
fault.
Expected: `status BIND/cache` answers for mount 0, which has an unsaved mkdir there.
Control: the symlink has another name.
"""

import os

from support.cluster import start_cluster
from support.processes import get_status, run_command
from support.runner import IS_CONTROL, run_reproducer


def summarize_status(path):
    status = get_status(path)
    backlog = status["backlog"]
    is_saved = backlog["saved_sequence"] == backlog["accepted_sequence"]
    return {"daemon_pid": status["daemon_pid"], "is_saved": is_saved}


def run_case():
    with start_cluster("--servers=1", "--edges=0", "-o", "fold_time=1h,busy_poll=0") as cluster:
        bind_path = cluster.work_directory / "bind"
        bind_path.mkdir()
        os.makedirs(cluster.get_path(0, "project/cache"))
        os.symlink(cluster.get_path(1), cluster.get_path(0, "other" if IS_CONTROL else "cache"))
        run_command("mount", "--no-mtab", "--bind", cluster.get_path(0, "project"), bind_path)
        os.mkdir(bind_path / "cache/unsaved")
        return summarize_status(cluster.get_path(0)), summarize_status(bind_path / "cache")


run_reproducer(run_case)
