"""`flush PATH` flushes the wrong mount through a symlink, and succeeds.

Trigger: one machine has two mounts, as in "Read-only mounts for sources" of docs/commands.md. The
first has a symbolic link `output` to a directory of the second. A user creates output/result, and
`epochfs flush` of that path succeeds. The second daemon is then killed. With --control the command
gets the resolved path.

Expected: `flush` fails, or the directory survives.
"""

import signal

from support.cluster import start_cluster
from support.processes import run_command, run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer


def check_flush():
    with start_cluster("--servers=1", "--shards=1", "--lease=4s") as cluster:
        source_path, shared_path = cluster.get_mount_path(0), cluster.get_mount_path(1)
        (shared_path / "build").mkdir()
        (source_path / "output").symlink_to(shared_path / "build")
        path = source_path / "output/result"
        path.mkdir()
        result = run_epochfs("flush", path.resolve() if IS_CONTROL else path, check=False)
        cluster.stop_node("mount-1", signal.SIGKILL)
        names = run_command("ls", source_path / "build").stdout.split()
        return Outcome(
            result.returncode != 0 or names == ["result"],
            f"expected ['result'] after flush exited with {result.returncode}; got {names}",
        )


run_reproducer(check_flush)
