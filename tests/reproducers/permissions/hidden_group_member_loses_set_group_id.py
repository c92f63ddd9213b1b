"""A hidden caller's `cp -a` and chmod silently drop the set-group-ID bit of a directory.

Trigger: no fault. The daemon of mount 1 runs in a new PID namespace, and the directory has a
supplementary group of the caller. The caller copies it with `cp -a`, which sets an ACL. It also
calls chmod after mount 0 has changed the mode.
Expected: both directories have mode 2770, and a new file in the copy gets that group. Without
that group, the same calls clear the bit.
Control: the daemon stays in the caller's PID namespace.
"""

import os
import subprocess

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

GROUP_ID = 62000


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms") as cluster:
        if not IS_CONTROL:
            cluster.stop_node("mount-1")
            command_line = cluster.command_lines["mount-1"]
            command_line[:1] = ["unshare", "--pid", "--kill-child", cluster.binary]
            cluster.start_node("mount-1")
        source_path, copy_path = cluster.get_path(1, "source"), cluster.get_path(1, "copy")
        os.chmod(cluster.get_path(0), 0o777)
        os.mkdir(cluster.get_path(0, "source"))
        os.chown(cluster.get_path(0, "source"), USER_ID, GROUP_ID)
        os.chmod(cluster.get_path(0, "source"), 0o2770)
        user = cluster.start_user_process(USER_ID, [GROUP_ID])
        assert user.run_call(subprocess.call, ["cp", "-a", source_path, copy_path]) == 0
        assert user.run_call(os.mknod, f"{copy_path}/file") == "OK"
        os.chmod(cluster.get_path(0, "source"), 0o2750)
        assert user.run_call(os.chmod, source_path, 0o2770) == "OK"
        nonmember = cluster.start_user_process(USER_ID)
        for name in ("acl", "mode"):
            os.mkdir(cluster.get_path(0, name))
            os.chown(cluster.get_path(0, name), USER_ID, GROUP_ID)
            os.stat(cluster.get_path(1, name))
            os.chmod(cluster.get_path(0, name), 0o2750)
        command = ["setfacl", "-m", "u:0:r", cluster.get_path(1, "acl")]
        assert nonmember.run_call(subprocess.call, command) == 0
        assert nonmember.run_call(os.chmod, cluster.get_path(1, "mode"), 0o2770) == "OK"
        return ["0o40750", "0o40770", "0o42770", "0o42770", GROUP_ID], [
            oct(os.stat(cluster.get_path(0, "acl")).st_mode),
            oct(os.stat(cluster.get_path(0, "mode")).st_mode),
            oct(os.stat(cluster.get_path(0, "source")).st_mode),
            oct(os.stat(cluster.get_path(0, "copy")).st_mode),
            os.stat(cluster.get_path(0, "copy/file")).st_gid,
        ]


run_reproducer(run_case)
