"""`chown(path, -1, -1)` of another user's file gives EACCES on a restricted mount.

Trigger: no fault. The credential neither owns the file nor may write it.
Expected: as on ext4, the call succeeds.
Control: the mount has a credential for all users.
"""

import os

from support.cluster import start_cluster
from support.files import create_object
from support.mounts import start_mount
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=2ms") as cluster:
        create_object(cluster.get_path(0, "file"), OTHER_USER_ID, 0o644, b"data")
        mount_path = cluster.get_path(0) if IS_CONTROL else start_mount(cluster, "workstation")
        user = cluster.start_user_process(USER_ID)
        return "OK", user.run_call(os.chown, f"{mount_path}/file", -1, -1)


run_reproducer(run_case)
