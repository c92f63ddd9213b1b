"""After another mount's chgrp of a closed file, a hidden owner's changes keep failing with ESTALE.

Trigger: no fault and no concurrency. The daemon of mount 1 runs in a new PID namespace and knows
the files. Mount 0 changes their group. The owner then repeats one call on the path of each file.
Expected: every call succeeds, because the owner has both groups.
Control: the daemon stays in the caller's PID namespace.
"""

import os
import struct

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

OLD_GROUP_ID = 62000
NEW_GROUP_ID = 62001
ATTEMPT_COUNT = 3
ACL_NAME = "system.posix_acl_access"
ACL_VALUE = struct.pack("<I" + "HHi" * 3, 2, 1, 7, -1, 4, 5, -1, 32, 0, -1)  # Mode 750.


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms") as cluster:
        if not IS_CONTROL:
            cluster.stop_node("mount-1")
            command_line = cluster.command_lines["mount-1"]
            command_line[:1] = ["unshare", "--pid", "--kill-child", cluster.binary]
            cluster.start_node("mount-1")
        user = cluster.start_user_process(USER_ID, [OLD_GROUP_ID, NEW_GROUP_ID])
        calls = {
            "chown": lambda path: user.run_call(os.chown, path, -1, OLD_GROUP_ID),
            "chmod": lambda path: user.run_call(os.chmod, path, 0o2750),
            "setxattr": lambda path: user.run_call(os.setxattr, path, ACL_NAME, ACL_VALUE),
        }
        results = {}
        for name, call in calls.items():
            remote_path, path = cluster.get_path(0, name), cluster.get_path(1, name)
            os.mknod(remote_path)
            os.chown(remote_path, USER_ID, OLD_GROUP_ID)
            os.stat(path)
            os.chown(remote_path, -1, NEW_GROUP_ID)
            os.chmod(remote_path, 0o2755)
            results[name] = [call(path) for _ in range(ATTEMPT_COUNT)]
        return {name: ["OK"] * ATTEMPT_COUNT for name in calls}, results


run_reproducer(run_case)
