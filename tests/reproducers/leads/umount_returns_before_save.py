"""Without the package's helper and with `sync=relay`, `umount` succeeds before anything is saved.

Trigger: mount with `sync=relay`, the default before Linux 6.18. Rename a file while the mount is
cut off, run `umount`, and lose the machine.
Expected: `umount` waits, or the rename survives. `--control` uses `sync=auto` on Linux 6.18 or
later.
"""
import shutil

from support.cluster import start_cluster
from support.processes import run_epochfs, wait_until
from support.runner import IS_CONTROL, make_outcome, run_reproducer


def check_unmount():
    with start_cluster(
        "--servers=1",
        "--shards=1",
        "--lease=8s",
        "-o",
        "sync=auto" if IS_CONTROL else "sync=relay",
        "-o",
        "busy_poll=0",
    ) as cluster:
        writer, reader = list(map(cluster.get_mount_path, range(2)))
        (writer / "directory").mkdir()
        (writer / "directory/old").write_text("text")
        run_epochfs("flush", writer)
        cluster.partition_nodes("mount-0")
        (writer / "directory/old").rename(writer / "directory/new")
        caller = cluster.start_logged_process(
            "umount", "umount", "--internal-only", "--no-canonicalize", writer
        )
        has_succeeded = wait_until(lambda: caller.poll() == 0, 3)
        cluster.kill_node("mount-0")
        shutil.rmtree(cluster.directory / "data/mount-0")
        has_rename = (reader / "directory/new").exists()
        return make_outcome(
            has_rename or not has_succeeded,
            "the rename survives if umount succeeded",
            f"has_succeeded={has_succeeded} has_rename={has_rename}",
        )


run_reproducer(check_unmount)
