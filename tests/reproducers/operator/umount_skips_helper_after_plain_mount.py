"""With sync=relay, `umount` succeeds before anything is saved.

Trigger: the helpers of the package are installed. The file system is mounted with `epochfs mount`,
without edges, and with sync=relay, the default before Linux 6.18. A user creates a directory, runs
`df`, and then runs `umount` during a cut of 3 s. The machine fails right after `umount` has
returned 0, which the script emulates by killing the daemon. With --control the command is `umount
--no-canonicalize`, which does find the helper.

Expected: the directory exists on another mount.
"""

import os
import signal
import threading

from support.cluster import start_cluster
from support.fstab import install_mount_helpers
from support.processes import run_command
from support.runner import IS_CONTROL, Outcome, run_reproducer

CUT_SECONDS = 3


def check_unmount():
    with start_cluster(
        "--servers=1", "--shards=1", "--edges=0", "--lease=10s", "-o", "sync=relay"
    ) as cluster:
        install_mount_helpers(cluster)
        mount_path = cluster.get_mount_path(0)
        (mount_path / "directory").mkdir()
        os.statvfs(mount_path)
        cluster.run_cluster_command("partition", "site-0")
        heal_timer = threading.Timer(CUT_SECONDS, cluster.run_cluster_command, ["heal"])
        heal_timer.start()
        run_command("umount", *(["--no-canonicalize"] if IS_CONTROL else []), mount_path)
        cluster.stop_node("mount-0", signal.SIGKILL)
        heal_timer.join()
        names = run_command("ls", cluster.get_mount_path(1)).stdout.split()
        return Outcome(
            names == ["directory"], f"expected ['directory'] after a successful umount; got {names}"
        )


run_reproducer(check_unmount)
