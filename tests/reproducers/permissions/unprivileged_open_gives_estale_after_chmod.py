"""On an unprivileged mount, `>> file` fails with ESTALE after another mount's `chmod` has returned.

Trigger: no fault and no race. The daemons have no root; they may trace their callers. Mount 1
changes a directory from 0755 to 0555. A shell on mount 0 then appends to a writable file in it.
Expected: the append succeeds, because both modes allow it.
Control: the daemons run as root.
"""

import os

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--rtt=1ms") as cluster:
        os.mkdir(cluster.get_path(0, "directory"))
        write_file(cluster.get_path(0, "directory/file"), b"first\n")
        os.chmod(cluster.get_path(1, "directory"), 0o555)
        script = f"cd {cluster.get_path(0)} && echo line >> directory/file && echo appended"
        return "appended", cluster.run_shell(script, 60)


run_reproducer(run_case, is_unprivileged=not IS_CONTROL)
