"""After another mount renames a directory, a lookup of its old name detaches the mounts below it.

Trigger: mount 1 has a working directory and a bind mount inside `tree`. Mount 0 renames `tree` to
`renamed`. A process on mount 1 tests whether `tree` exists.
Expected: getcwd succeeds, with either name, and the bind mount is still there below `renamed`.
Control: the process tests the new name instead.
"""

import errno
import os
import subprocess

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--edges=0") as cluster:
        local_path = f"{cluster.directory}/local"
        os.mkdir(local_path)
        write_file(f"{local_path}/file", b"")
        os.makedirs(cluster.get_path(0, "tree/output"))
        subprocess.run(
            ["mount", "--bind", local_path, cluster.get_path(1, "tree/output")],
            check=True,
            timeout=30,
        )
        os.chdir(cluster.get_path(1, "tree"))
        os.rename(cluster.get_path(0, "tree"), cluster.get_path(0, "renamed"))
        os.path.exists(cluster.get_path(1, "renamed" if IS_CONTROL else "tree"))
        try:
            getcwd_result = os.getcwd() and "succeeds"
        except OSError as error:
            getcwd_result = errno.errorcode[error.errno]
        names = os.listdir(cluster.get_path(1, "renamed/output"))
        return (
            "getcwd succeeds, the bind mount lists ['file']",
            f"getcwd {getcwd_result}, the bind mount lists {names}",
        )


run_reproducer(run_case)
