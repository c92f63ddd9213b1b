"""On a restricted mount, a hole punch gives EACCES although the credential may write the file.

Trigger: a process on the restricted mount has read the file through an O_RDWR descriptor, and keeps
it open. Another mount changes the mode from 0666 to 0622. The user then opens the file with
O_WRONLY, and punches a hole.

Expected: the punch succeeds like the write before it. The control closes the O_RDWR descriptor.
"""

import os
import time

from support.cluster import start_cluster
from support.files import (
    BLOCK_BYTES,
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    allocate_range,
    create_object,
)
from support.processes import run_epochfs
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID


def restrict_mount(cluster, name):
    cluster.stop_node(name)
    credential_path = cluster.directory / "credentials" / f"{name}.pem"
    credential_path.unlink()
    run_epochfs(
        *("credential", "issue", cluster.directory / "authority", f"--name={name}"),
        *("--role=client", f"--users={USER_ID}", f"--groups={USER_ID}"),
        f"--output={credential_path}",
    )
    cluster.start_node(name)


def run_case():
    with start_cluster("--servers=1") as cluster:
        restrict_mount(cluster, "mount-1")
        create_object(cluster.get_path(0, "log"), 0, 0o666, os.urandom(2 * BLOCK_BYTES))
        user = cluster.start_user_process(USER_ID)
        old_descriptor = user.run_call(os.open, cluster.get_path(1, "log"), os.O_RDWR)
        user.run_call(os.read, old_descriptor, 1)
        if IS_CONTROL:
            user.run_call(os.close, old_descriptor)
            time.sleep(0.2)
        os.chmod(cluster.get_path(0, "log"), 0o622)
        descriptor = user.run_call(os.open, cluster.get_path(1, "log"), os.O_WRONLY)
        mode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE
        actual = {
            "write": user.run_call(os.write, descriptor, b"x"),
            "punch": user.run_call(allocate_range, descriptor, mode, 0, BLOCK_BYTES),
        }
        return {"write": 1, "punch": "OK"}, actual


if __name__ == "__main__":
    run_reproducer(run_case)
