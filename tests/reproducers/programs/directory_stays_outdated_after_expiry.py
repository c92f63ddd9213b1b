"""After a new session, a working directory keeps its old parent and owner indefinitely.

Trigger: another mount moves and chowns the directory while this mount's session is expired.
Expected: once the mount has a new session, "../config" is the file of the new parent, getcwd gives
the new path, and the new owner may call fchmod.
Control: the mount is not cut off.
"""

import os
import time

from support.cluster import start_cluster
from support.files import get_outcome, read_file, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID


def run_case():
    with start_cluster("--servers=1", "--lease=3s", "--rtt=2ms") as cluster:
        mover, mount = cluster.get_path(0), cluster.get_path(1)
        for name in ("old/build", "new"):
            os.makedirs(f"{mover}/{name}")
        for name in ("old", "new"):
            write_file(f"{mover}/{name}/config", name.encode())
        descriptor = os.open(f"{mount}/old/build", os.O_RDONLY)
        if not IS_CONTROL:
            cluster.partition_nodes("mount-1")
        os.rename(f"{mover}/old/build", f"{mover}/new/build")
        os.chown(f"{mover}/new/build", USER_ID, -1)
        if not IS_CONTROL:
            cluster.heal_partitions()
            require_within(lambda: cluster.count_sessions(1) == 2)
        time.sleep(5)
        os.seteuid(USER_ID)
        outcome = get_outcome(os.fchmod, descriptor, 0o750)
        os.seteuid(0)
        os.fchdir(descriptor)
        actual = [read_file("../config"), os.getcwd().removeprefix(mount), outcome]
        return [b"new", "/new/build", "ok"], actual


run_reproducer(run_case)
