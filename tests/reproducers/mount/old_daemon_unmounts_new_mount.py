"""SIGTERM to the daemon of a detached mount unmounts the newer mount on the same path.

Trigger: a busy mount is detached with `umount -l`, a new daemon with its own state directory mounts
the same path, and the old daemon then gets SIGTERM.
Expected: the new mount stays, so a file that is then written and closed there reaches mount 0.
Control: the old daemon ends because its last descriptor is closed.
"""

import os
import subprocess

from support.cluster import start_cluster
from support.files import write_file
from support.mounts import add_mount
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--mounts=1") as cluster:
        mount_path = os.path.join(cluster.directory, "shared")
        old_daemon = add_mount(cluster, mount_path, "rw")
        shell = subprocess.Popen(["sleep", "120"], cwd=mount_path)
        try:
            subprocess.run(["umount", "-l", "-i", mount_path], check=True, timeout=30)
            add_mount(cluster, mount_path, "rw")
            (shell if IS_CONTROL else old_daemon).terminate()
            old_daemon.wait(30)
            write_file(f"{mount_path}/file", b"data")
            return (
                "mounted=True, mount 0 lists ['file']",
                f"mounted={os.path.ismount(mount_path)}, "
                f"mount 0 lists {os.listdir(cluster.get_path(0))}",
            )
        finally:
            shell.kill()
            shell.wait()


run_reproducer(run_case)
