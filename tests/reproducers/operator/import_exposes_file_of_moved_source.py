"""`import` exposes a file that was written after its source directory was moved into a closed one.

Trigger: during the import, the owner moves a source directory into a 0700 directory, recreates
its empty directories under the old name, and then writes a secret beneath the moved one. The
import is paused meanwhile, to fix the order.
Expected: another user cannot read the secret in the copy. It was never readable in the source.
Control: the old name stays absent.
"""

import os
import signal
import subprocess
from pathlib import Path

from support.cluster import start_cluster
from support.processes import EPOCHFS, require_within, run_command
from support.runner import IS_CONTROL, Outcome, run_reproducer


def has_open_file(pid, path):
    try:
        return any(os.readlink(link) == str(path) for link in Path(f"/proc/{pid}/fd").iterdir())
    except FileNotFoundError:
        return False


def check_import():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--edges=0", "--rtt=2ms"
    ) as cluster:
        home = cluster.work_directory / "source/home"
        (home / "keys").mkdir(parents=True)
        for index in range(4):
            (home / f"large-{index}").write_bytes(os.urandom(30 << 20))
        private_directory = cluster.work_directory / "private"
        private_directory.mkdir(0o700)
        process = subprocess.Popen(
            [EPOCHFS, "import", home.parent, "/copy", *cluster.get_admin_options()]
        )
        cluster.pids["import"] = process.pid
        require_within(
            lambda: any(has_open_file(process.pid, path) for path in home.glob("large-*")),
            30,
            "the copy of a large file",
            0.001,
        )
        process.send_signal(signal.SIGSTOP)
        moved_home = home.rename(private_directory / "home")
        if not IS_CONTROL:
            (home / "keys").mkdir(parents=True)
        (moved_home / "keys/secret").write_text("secret")
        process.send_signal(signal.SIGCONT)
        path = cluster.get_mount_path(0) / "copy/home/keys/secret"
        if process.wait(60) == 0 and not path.exists():
            raise RuntimeError("the import had already listed the directory")
        result = run_command("cat", path, user=65534, group=65534, extra_groups=[], check=False)
        return Outcome(
            result.stdout != "secret",
            f"expected a refusal for user 65534; got {result.stdout + result.stderr!r}",
        )


run_reproducer(check_import)
