"""`epochfs mount >&- 2>&-` exits with 0 before the mount exists, and even if mounting fails.

Trigger: standard output and standard error are closed. The mount names an absent `subdir`.
Expected: exit status 1.
Control: both descriptors refer to /dev/null.
"""

import os
import subprocess

from support.cluster import start_cluster
from support.files import read_file
from support.processes import EPOCHFS
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--mounts=1") as cluster:
        command_line = read_file(f"/proc/{cluster.pids['mount-0']}/cmdline").decode()
        arguments = command_line.rstrip("\0").split("\0")[1:]
        arguments.remove("--foreground")
        mount_path = f"{cluster.directory}/extra"
        os.mkdir(mount_path)
        arguments[arguments.index(f"{cluster.directory}/mnt/0")] = mount_path
        arguments[arguments.index("--state-directory") + 1] = f"{cluster.directory}/data/extra"
        redirection = ">/dev/null 2>&1" if IS_CONTROL else ">&- 2>&-"
        result = subprocess.run(
            [
                "sh",
                "-c",
                f'exec "$@" {redirection}',
                "sh",
                EPOCHFS,
                *arguments,
                "-o",
                "subdir=absent",
            ],
            stdin=subprocess.DEVNULL,
            timeout=60,
        )
        return {"exit_status": 1}, {"exit_status": result.returncode}


run_reproducer(run_case)
