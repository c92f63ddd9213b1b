"""`mount -o remount,ro` succeeds and leaves the mount writable.

Trigger: `mount -o remount,ro DIRECTORY` on a mount from fstab. With --control the directory is
unmounted and mounted with `-o ro`.

Expected: the command fails, or the mount refuses a write afterwards.
"""

from support.cluster import start_cluster
from support.fstab import get_mount_options, install_mount_helpers, mount_from_fstab
from support.processes import run_command, run_with_timeout
from support.runner import IS_CONTROL, Outcome, run_reproducer


def check_remount():
    with start_cluster("--servers=1", "--shards=1", "--mounts=1", "--rtt=2ms") as cluster:
        mount_path = install_mount_helpers(cluster)
        mount_from_fstab(cluster, mount_path)
        if IS_CONTROL:
            run_command("umount", mount_path)
        mount_status, _ = run_with_timeout(
            ["mount", "-o", "ro" if IS_CONTROL else "remount,ro", mount_path], 30
        )
        write_status, _ = run_with_timeout(["touch", mount_path / "file"], 30)
        options = get_mount_options(mount_path)
        run_with_timeout(["umount", mount_path], 30)
        return Outcome(
            mount_status != 0 or write_status != 0,
            f"expected a failed mount command or a failed write; got exit statuses {mount_status} "
            f"and {write_status}, "
            f"with options {options}",
        )


run_reproducer(check_remount)
