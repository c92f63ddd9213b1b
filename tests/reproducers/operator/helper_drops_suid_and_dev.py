"""`suid` and `dev` in fstab are ignored.

Trigger: an fstab entry with the options `suid,dev`. With --control the same options are given to
`epochfs mount`, through `cluster up`.

Expected: a set-user-id copy of id(1) runs with effective user id 0, and a device node opens.
"""

import os
import shutil
import stat

from support.cluster import start_cluster
from support.fstab import get_mount_options, install_mount_helpers, mount_from_fstab
from support.processes import run_command, run_with_timeout
from support.runner import IS_CONTROL, Outcome, run_reproducer


def check_options():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--rtt=2ms", "-o", "suid,dev"
    ) as cluster:
        mount_path = cluster.get_mount_path(0)
        if not IS_CONTROL:
            mount_path = install_mount_helpers(cluster, ",suid,dev")
            mount_from_fstab(cluster, mount_path)
        shutil.copy(shutil.which("id"), mount_path / "id")
        (mount_path / "id").chmod(0o4755)
        os.mknod(mount_path / "null", stat.S_IFCHR | 0o666, os.makedev(1, 3))
        user_id = int(run_command(mount_path / "id", "-u", user=65534).stdout)
        read_status, _ = run_with_timeout(["cat", mount_path / "null"], 10)
        return Outcome(
            user_id == 0 and read_status == 0,
            f"expected effective user id 0 and exit status 0 for the device; got {user_id} and "
            f"{read_status}, "
            f"with options {get_mount_options(mount_path)}",
        )


run_reproducer(check_options)
