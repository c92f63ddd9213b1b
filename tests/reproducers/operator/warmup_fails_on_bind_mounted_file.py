"""`warmup` fails with "this shard never allocated inode_id" if the tree has a mounted file.

Trigger: no fault. A local file is bind-mounted on a file of the tree, as containers do.
Expected: `warmup` succeeds, because it enters no other mount.
Control: a local directory is bind-mounted on a directory of the tree.
"""

from support.cluster import start_cluster
from support.processes import run_command, run_epochfs
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--edges=0") as cluster:
        mount_path = cluster.get_mount_path(0)
        for root_path in (mount_path, cluster.work_directory):
            (root_path / "settings").mkdir()
            (root_path / "settings/file").write_text("content")
        name = "settings" if IS_CONTROL else "settings/file"
        run_command("mount", "--bind", cluster.work_directory / name, mount_path / name)
        result = run_epochfs("warmup", mount_path, check=False)
        print(result.stderr)
        return 0, result.returncode


run_reproducer(run_case, needs_disk=True)
