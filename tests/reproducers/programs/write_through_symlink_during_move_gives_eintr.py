"""An open through a symlink fails with EINTR, without a signal, during another mount's rename.

Trigger: the symlink leads to the renamed directory, which has a tmpfs beneath it. One process opens
a file of that directory for writing every 10 ms.
Expected: each open succeeds or fails with ENOENT.
Control: the path names the directory instead of the symlink.
"""

import ctypes
import errno
import os

from support.cluster import start_cluster
from support.files import LIBC, write_file
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--rtt=20ms") as cluster:
        errors = []
        for index in range(5):
            mount, mover = cluster.get_path(0, str(index)), cluster.get_path(1, str(index))
            os.makedirs(f"{mount}/old/scratch")
            run_command("mount", "-t", "tmpfs", "scratch", f"{mount}/old/scratch")
            write_file(f"{mount}/old/file", b"")
            os.symlink("old", f"{mount}/link")
            path = f"{mount}/{'old' if IS_CONTROL else 'link'}/file".encode()
            caller_id = cluster.start_caller(os.rename, f"{mover}/old", f"{mover}/new")
            while cluster.wait_for_caller(caller_id, 0.01) is None:
                # os.open would repeat the call after EINTR.
                if (descriptor := LIBC.open(path, os.O_WRONLY)) >= 0:
                    os.close(descriptor)
                elif ctypes.get_errno() != errno.ENOENT:
                    errors.append(errno.errorcode[ctypes.get_errno()])
        return [], errors


run_reproducer(run_case)
