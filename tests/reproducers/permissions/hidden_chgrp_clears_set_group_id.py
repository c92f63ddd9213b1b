"""A hidden caller's chgrp or write clears the set-group-ID bit of a file without group execution.

Trigger: no fault. The daemon of mount 1 runs in a new PID namespace. The file has mode 2660 and a
supplementary group of the caller.
Expected: the modes that the same calls leave on a local file system, which keeps the bit.
Control: the daemon stays in the caller's PID namespace.
"""

import os

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

GROUP_ID = 62000


def collect_modes(user, directory):
    calls = {"chown": (os.chown, -1, USER_ID), "write": (append_data,)}
    modes = {}
    for name, (function, *arguments) in calls.items():
        path = directory / name
        os.mknod(path)
        os.chown(path, USER_ID, GROUP_ID)
        os.chmod(path, 0o2660)
        assert user.run_call(function, path, *arguments) == "OK"
        modes[name] = oct(path.stat().st_mode)
    return modes


def append_data(path):
    with open(path, "a") as file:
        file.write("data")


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms") as cluster:
        if not IS_CONTROL:
            cluster.stop_node("mount-1")
            command_line = cluster.command_lines["mount-1"]
            command_line[:1] = ["unshare", "--pid", "--kill-child", cluster.binary]
            cluster.start_node("mount-1")
        user = cluster.start_user_process(USER_ID, [GROUP_ID])
        expected_modes = collect_modes(user, cluster.work_directory)
        return expected_modes, collect_modes(user, cluster.get_mount_path(1))


run_reproducer(run_case)
