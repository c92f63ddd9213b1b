"""An open with O_CREAT gives ESTALE if it loses the race for its name against two symlinks.

Trigger: no fault. Three other mounts repeatedly create and remove a symlink of that name.
Expected: each open creates the file, or opens the target of the symlink.
Control: they create regular files.
"""

import os
import time

from support.cluster import start_cluster
from support.files import get_outcome
from support.runner import IS_CONTROL, run_reproducer


def replace_name(path):
    while True:
        get_outcome(*((os.mknod, path) if IS_CONTROL else (os.symlink, "/dev/null", path)))
        get_outcome(os.unlink, path)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=2ms", "--mounts=4") as cluster:
        for index in (1, 2, 3):
            cluster.start_caller(replace_name, cluster.get_path(index, "name"))
        path, outcome = cluster.get_path(0, "name"), "ok"
        deadline = time.monotonic() + 8
        while outcome == "ok" and time.monotonic() < deadline:
            outcome = get_outcome(lambda: os.close(os.open(path, os.O_RDONLY | os.O_CREAT)))
            get_outcome(os.unlink, path)
        assert outcome in ("ok", "ESTALE"), outcome
        return "ok", outcome


run_reproducer(run_case)
