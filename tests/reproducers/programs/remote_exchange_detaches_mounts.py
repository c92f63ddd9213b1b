"""Another mount's exchange of two directories unmounts a tmpfs beneath one of them on an idle
mount.

Trigger: renameat2 with RENAME_EXCHANGE. No process uses the other mount during the call.
Expected: each tmpfs moves with its directory.
Control: the exchange runs on the mount that has the tmpfs mounts.
"""

import os

from support.cluster import start_cluster
from support.files import LIBC, write_file
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer


AT_FDCWD = -100
RENAME_EXCHANGE = 2


def run_case():
    with start_cluster("--servers=1") as cluster:
        names = ["blue", "green"]
        paths = [cluster.get_path(0, f"{name}/scratch") for name in names]
        for name, path in zip(names, paths):
            os.makedirs(path)
            run_command("mount", "-t", "tmpfs", "scratch", path)
            write_file(f"{path}/{name}", b"data")
        source, target = (cluster.get_path(0 if IS_CONTROL else 1, name).encode() for name in names)
        assert LIBC.renameat2(AT_FDCWD, source, AT_FDCWD, target, RENAME_EXCHANGE) == 0
        return [["green"], ["blue"]], list(map(os.listdir, paths))


run_reproducer(run_case)
