"""chmod and utimensat by path refuse the owner of a mount's root after another mount's chown.

Trigger: no fault. A directory is mounted with `subdir`. Mount 0 gives it to user 1000, who then
calls chmod and utime on the mount point.
Expected: both succeed.
Control: the user names the same directory on a mount without `subdir`.
"""

import errno
import os

from support.cluster import start_cluster
from support.mounts import add_mount
from support.runner import IS_CONTROL, run_reproducer


def call_as_user(function, *arguments):
    os.seteuid(1000)
    try:
        return function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    finally:
        os.seteuid(0)


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--rtt=2ms") as cluster:
        os.mkdir(cluster.get_path(0, "home"))
        path = cluster.get_path(1, "home")
        if not IS_CONTROL:
            path = f"{cluster.directory}/home"
            add_mount(cluster, path, "subdir=home")
        os.stat(path)
        os.chown(cluster.get_path(0, "home"), 1000, 1000)
        return [None, None], [
            call_as_user(os.chmod, path, 0o700),
            call_as_user(os.utime, path, (1, 1)),
        ]


run_reproducer(run_case)
