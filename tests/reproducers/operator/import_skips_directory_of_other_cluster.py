"""`import` from another cluster skips a directory that has the destination's inode id.

Trigger: the source is a mount of another cluster, as in a migration. Both clusters number their
inodes alike, so a source directory has the destination's inode id. With --control the source is a
local copy.

Expected: exit status 0.
"""

from support.cluster import start_cluster
from support.processes import EPOCHFS, run_command, run_with_timeout
from support.runner import IS_CONTROL, Outcome, run_reproducer


def check_import():
    options = ["--servers", 1, "--shards", 1, "--edges", 0, "--rtt", "2ms"]
    with start_cluster(*options, "--mounts=1") as old_cluster, start_cluster(
        *options, "--mounts=0"
    ) as new_cluster:
        source = old_cluster.get_mount_path(0)
        (source / "projects").mkdir()
        (source / "projects/file").write_text("data")
        if IS_CONTROL:
            run_command("cp", "-a", source, source := old_cluster.work_directory / "copy")
        exit_status, output = run_with_timeout(
            [EPOCHFS, "import", source, "/migrated", *new_cluster.get_admin_options()], 60
        )
        return Outcome(exit_status == 0, f"expected exit_status=0; got {exit_status}: {output}")


run_reproducer(check_import)
