"""`umount -l` of a partitioned mount hangs uninterruptibly if a process has a mount namespace.

Trigger: an unrelated process runs under `unshare --mount`. A mount with one unsaved mkdir is cut
off, and root runs `umount -l` through the package's helper.
Expected: it returns within 15 s, because docs/deployment.md says that `umount -l` does not flush.
If it waits, `umount -f` or `epochfs abort` ends the wait.
Control: the mount is not cut off.
"""

import time

from support.cluster import start_cluster
from support.fstab import install_mount_helpers
from support.processes import EPOCHFS, run_with_timeout, wait_until
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--mounts=1", "--lease=4s") as cluster:
        install_mount_helpers(cluster)
        mount_path = cluster.get_mount_path(0)
        (mount_path / "directory").mkdir()
        cluster.flush_mount(0)
        cluster.start_process("unshare", "--mount", "sleep", "600")
        time.sleep(0.3)
        (mount_path / "directory/first").mkdir()
        if not IS_CONTROL:
            cluster.partition_nodes("mount-0")
        (mount_path / "directory/unsaved").mkdir()
        process = cluster.start_process("umount", "-l", mount_path)
        if not wait_until(lambda: process.poll() is not None, 15):
            print("umount -f:", run_with_timeout(["umount", "-f", mount_path], 5))
            print("abort:", run_with_timeout([EPOCHFS, "abort", mount_path], 5))
            time.sleep(2)
        return 0, process.poll()


run_reproducer(run_case)
