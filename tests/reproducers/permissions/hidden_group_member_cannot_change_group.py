"""A hidden caller gets a false EPERM when it gives its own file one of its supplementary groups.

Trigger: no fault. The daemon of mount 1 runs in a new PID namespace. Mount 0 changes the mode of a
directory, or the caller sets an ACL on its open file. The caller then changes that object's group.
Expected: both calls succeed. A group that the caller lacks gives EPERM.
Control: the daemon stays in the caller's PID namespace.
With --remote-chgrp mount 0 also changes the group of the directory.
"""

import os
import struct
import sys

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

GROUP_ID = 62000
ACL_ENTRIES = [(1, 6, -1), (2, 4, OTHER_USER_ID), (4, 4, -1), (16, 4, -1), (32, 0, -1)]
ACL_VALUE = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in ACL_ENTRIES)


def set_acl_and_group(path):
    with open(path, "w") as file:
        os.setxattr(file.fileno(), "system.posix_acl_access", ACL_VALUE)
        os.fchown(file.fileno(), -1, GROUP_ID)


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms") as cluster:
        if not IS_CONTROL:
            cluster.stop_node("mount-1")
            command_line = cluster.command_lines["mount-1"]
            command_line[:1] = ["unshare", "--pid", "--kill-child", cluster.binary]
            cluster.start_node("mount-1")
        os.chmod(cluster.get_path(0), 0o777)
        user = cluster.start_user_process(USER_ID, [GROUP_ID])
        user.run_call(os.mkdir, cluster.get_path(1, "directory"))
        os.chmod(cluster.get_path(0, "directory"), 0o750)
        if "--remote-chgrp" in sys.argv:
            os.chown(cluster.get_path(0, "directory"), -1, GROUP_ID + 2)
        return ["EPERM", "OK", "OK"], [
            user.run_call(os.chown, cluster.get_path(1, "directory"), -1, GROUP_ID + 1),
            user.run_call(os.chown, cluster.get_path(1, "directory"), -1, GROUP_ID),
            user.run_call(set_acl_and_group, cluster.get_path(1, "file")),
        ]


run_reproducer(run_case)
