"""The descriptor of a directory that was just removed gives ESTALE after a suspend.

Trigger: a process removes a directory that it has open. The mount is suspended and resumed at once.
Expected: fstat shows a directory without links.
Control: no suspend.
"""

import errno
import os
import time

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--mounts=1") as cluster:
        path = cluster.get_path(0, "directory")
        os.mkdir(path)
        cluster.flush_mount(0)
        descriptor = os.open(path, os.O_RDONLY)
        os.rmdir(path)
        if not IS_CONTROL:
            cluster.run_mount_command("suspend", 0)
            time.sleep(3)
            cluster.run_mount_command("resume", 0)
        try:
            return 0, os.fstat(descriptor).st_nlink
        except OSError as error:
            return 0, errno.errorcode[error.errno]


run_reproducer(run_case)
