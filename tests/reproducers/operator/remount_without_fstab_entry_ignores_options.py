"""`mount -o remount` of a mount without an fstab entry ignores its options and succeeds.

Trigger: a remount with a credential that does not exist, with the package's helpers installed.
Expected: the command fails and names the remedy.
With --without-helpers, mount(8) calls no helper, as without the package.
Control: the mount has an fstab entry.
"""

import sys

from support.cluster import start_cluster
from support.fstab import install_mount_helpers, mount_from_fstab
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--mounts=1", "--rtt=2ms") as cluster:
        mount_path = install_mount_helpers(cluster)
        if IS_CONTROL:
            mount_from_fstab(cluster, mount_path)
        else:
            mount_path = cluster.get_mount_path(0)
        options = ["--internal-only"] if "--without-helpers" in sys.argv else []
        command = ["mount", *options, "-o", "remount,credential=/absent", mount_path]
        result = run_command(*command, check=False)
        return (32, True), (result.returncode, "mount it again" in result.stderr)


run_reproducer(run_case)
