"""While an fchmod waits for its save, open uses the new mode and a later stat returns the old one.

Trigger: a directory with an ACL and mode 0755 gets fchmod(0700). A cut of 1 s delays its save.
Expected: no stat returns 0755 after an open has failed with EACCES.
Control: the directory has no ACL.
"""

import os
import threading
import time

from support.cluster import start_cluster
from support.files import get_outcome
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID


def has_old_mode_after_denial(path):
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    while get_outcome(lambda: os.close(os.open(path, os.O_RDONLY))) == "ok":
        time.sleep(0.02)
    return int(os.stat(path).st_mode & 0o777 != 0o700)


def run_case():
    with start_cluster("--servers=1", "--mounts=1") as cluster:
        path = cluster.get_path(0, "directory")
        os.mkdir(path)
        if not IS_CONTROL:
            run_command("setfacl", "-m", "u:5:rx", path)
        reader_id = cluster.start_caller(has_old_mode_after_denial, path)
        descriptor = os.open(path, os.O_RDONLY)
        time.sleep(0.5)
        cluster.partition_nodes("mount-0")
        threading.Timer(1, cluster.heal_partitions).start()
        os.fchmod(descriptor, 0o700)
        return {"has_old_mode": 0}, {"has_old_mode": cluster.wait_for_caller(reader_id, 30)}


run_reproducer(run_case)
