"""`chown(path, -1, -1)` of another user's file gives EACCES on a restricted mount.

Trigger: no fault. The credential neither owns the file nor may write it.
Expected: as on ext4, the call succeeds, unless it would clear a set-user-ID bit.
Control: the mount has a credential for all users.
"""

import os

from support.cluster import start_cluster
from support.files import create_object
from support.mounts import start_mount
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

NAMES = ["file", "private", "directory", "program"]


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=2ms") as cluster:
        create_object(cluster.get_path(0, "file"), OTHER_USER_ID, 0o644, b"data")
        create_object(cluster.get_path(0, "private"), OTHER_USER_ID, 0o600, b"data")
        create_object(cluster.get_path(0, "directory"), OTHER_USER_ID, 0o755)
        create_object(cluster.get_path(0, "program"), OTHER_USER_ID, 0o4755, b"data")
        mount_path = cluster.get_path(0) if IS_CONTROL else start_mount(cluster, "workstation")
        user = cluster.start_user_process(USER_ID)
        outcomes = [user.run_call(os.chown, f"{mount_path}/{name}", -1, -1) for name in NAMES]
        modes = [os.stat(cluster.get_path(0, name)).st_mode & 0o7777 for name in NAMES]
        outcomes = [outcome == "OK" for outcome in outcomes]
        return ([True, True, True, False], [0o644, 0o600, 0o755, 0o4755]), (outcomes, modes)


run_reproducer(run_case)
