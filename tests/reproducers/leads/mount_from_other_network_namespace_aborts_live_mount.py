"""A repeated mount command from another network namespace aborts the live mount.

Trigger: repeat the command of a running mount under `unshare --net`.
Expected: the command fails, and the running mount and its open descriptors keep working.
`--control` repeats the command in the daemon's network namespace.
"""
import os

from support.cluster import start_cluster
from support.files import list_mount_points
from support.processes import run_command
from support.runner import IS_CONTROL, make_outcome, run_reproducer


def check_repeated_mount():
    with start_cluster(
        "--servers=1", "--shards=1", "--edges=0", "--lease=4s", "-o", "busy_poll=0"
    ) as cluster:
        mount = cluster.get_mount_path(0)
        descriptor = os.open(mount / "file", os.O_CREAT | os.O_WRONLY)
        os.write(descriptor, b"first")
        prefix = [] if IS_CONTROL else ["unshare", "--net"]
        result = run_command(
            *prefix,
            *list(cluster.command_lines["mount-0"]),
            "-o",
            "connect_timeout=2s",
            check=False,
        )
        print(f"status={result.returncode}", result.stderr)
        try:
            os.write(descriptor, b"second")
            os.close(descriptor)
            outcome = "success"
        except OSError as error:
            outcome = str(error)
        is_mounted = bool(list_mount_points(mount))
        print("other mount reads", (cluster.get_mount_path(1) / "file").read_bytes())
        return make_outcome(
            is_mounted and outcome == "success",
            "is_mounted=True, write: success",
            f"is_mounted={is_mounted}, write: {outcome}",
        )


run_reproducer(check_repeated_mount)
