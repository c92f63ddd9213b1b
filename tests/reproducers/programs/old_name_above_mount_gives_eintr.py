"""`readlink` of a directory's old name gives EINTR during another mount's rename of that directory.

Trigger: no fault. A tmpfs is mounted beneath the directory.
Expected: EINVAL while the name exists, and then ENOENT.
Control: nothing is mounted beneath the directory.
"""

import os

from support.cluster import start_cluster
from support.files import get_outcome
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1") as cluster:
        old_path = cluster.get_path(0, "old")
        os.makedirs(f"{old_path}/output")
        if not IS_CONTROL:
            run_command("mount", "-t", "tmpfs", "output", f"{old_path}/output")
        outcomes = set()
        caller_id = cluster.start_caller(
            os.rename, cluster.get_path(1, "old"), cluster.get_path(1, "new")
        )
        while cluster.wait_for_caller(caller_id, 0.005) is None:
            outcomes.add(get_outcome(os.readlink, old_path))
        return [], sorted(outcomes - {"EINVAL", "ENOENT"})


run_reproducer(run_case)
