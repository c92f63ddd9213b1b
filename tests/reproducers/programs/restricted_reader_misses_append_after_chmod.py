"""On a restricted mount, sendfile stops at the old size after a chmod that denies nothing.

Trigger: a restricted mount has a file open. Another mount makes its directory group-writable, or
renames the file as a log rotation does, and then appends to it and closes it.
Expected: a later sendfile finds the appended bytes.
Control: the reader's mount has an unrestricted credential.
"""

import os
import time

from support.cluster import start_cluster
from support.files import create_object, write_file
from support.mounts import start_mount
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID


def run_case():
    with start_cluster("--servers=1") as cluster:
        writer = cluster.get_path(0)
        reader = cluster.get_path(1) if IS_CONTROL else start_mount(cluster, "restricted")
        actual = {}
        for change in ("chmod", "rename"):
            directory = f"{writer}/{change}"
            path = f"{directory}/log"
            create_object(directory, USER_ID, 0o755)
            create_object(path, USER_ID, 0o644, b"old")
            descriptor = os.open(f"{reader}/{change}/log", os.O_RDONLY)
            if change == "chmod":
                os.chmod(directory, 0o775)
            else:
                os.rename(path, f"{path}.1")
                path += ".1"
            write_file(path, b"new", "ab")
            cluster.flush_mount(0)
            time.sleep(3)
            actual[change] = os.sendfile(os.pipe()[1], descriptor, 3, 100)
        return dict.fromkeys(actual, 3), actual


run_reproducer(run_case)
