"""umount of a mount that no program uses fails with EBUSY while another mount renames a directory.

--control renames a directory that the idle mount has never looked up.
--helper runs umount(8) with the helper of the package instead of umount(2).
"""

import ctypes
import errno
import os
import subprocess
import sys
import time

from support.cluster import start_cluster
from support.files import LIBC
from support.fstab import install_mount_helpers
from support.mounts import add_mount
from support.runner import IS_CONTROL, run_reproducer

USES_HELPER = "--helper" in sys.argv


def rename_repeatedly(path):
    while True:
        os.rename(path, f"{path}.old")
        os.rename(f"{path}.old", path)


def run_case():
    with start_cluster("--servers=1", "--mounts=1") as cluster:
        if USES_HELPER:
            install_mount_helpers(cluster)
        for name in ("known", "unknown"):
            for index in range(4):
                os.makedirs(cluster.get_path(0, f"{name}/{index}/directory"))
        for index in range(4):
            name = "unknown" if IS_CONTROL else "known"
            cluster.start_caller(
                rename_repeatedly, cluster.get_path(0, f"{name}/{index}/directory")
            )
        errors = []
        for attempt in range(6):
            path = cluster.get_path(f"idle-{attempt}")
            add_mount(cluster, path, "rw")
            for index in range(4):
                for name in ("directory", "directory.old"):
                    os.path.exists(f"{path}/known/{index}/{name}/absent")
            time.sleep(1)
            if USES_HELPER:
                if exit_status := subprocess.call(["umount", "--no-canonicalize", path]):
                    errors.append(f"exit_status={exit_status}")
            elif LIBC.umount2(path.encode(), 0) != 0:
                errors.append(errno.errorcode[ctypes.get_errno()])
        return [], errors


run_reproducer(run_case)
