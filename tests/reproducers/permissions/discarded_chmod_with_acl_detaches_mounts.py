"""A discarded chmod that only removed permissions unmounts a tmpfs, if the directory has an ACL.

Trigger: while the mount is isolated past its lease, root runs chmod 750 on a 0755 directory with an
ACL entry. Beneath it are a tmpfs, the source of a bind mount, a listening Unix socket and a
directory with an exclusive flock. The chmod is discarded, and `epochfs recover` runs.
Expected: the tmpfs and the bind mount keep their files, the socket accepts a connection, and a
second flock is refused.
With --control, the directory has no ACL.
"""

import fcntl
import os
import socket
import time

from support.cluster import start_cluster
from support.files import get_outcome, read_file, write_file
from support.processes import get_status, require_within, run_command, run_epochfs
from support.runner import IS_CONTROL, run_reproducer


def lock_directory(path):
    fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--rtt=4ms", "--lease=4s", "-o", "busy_poll=0"
    ) as cluster:
        mount_path, project_path = cluster.get_path(0), cluster.get_path(0, "project")
        for name in ("project", "project/tmp", "project/source", "project/lock"):
            os.mkdir(f"{mount_path}/{name}")
        bind_path = cluster.work_directory / "bind"
        bind_path.mkdir()
        run_command("mount", "--bind", f"{project_path}/source", bind_path)
        run_command("mount", "-t", "tmpfs", "none", f"{project_path}/tmp")
        for name in ("tmp", "source"):
            write_file(f"{project_path}/{name}/file", b"data")
        listener = socket.socket(socket.AF_UNIX)
        listener.bind(f"{project_path}/socket")
        listener.listen()
        lock_directory(f"{project_path}/lock")
        if not IS_CONTROL:
            run_command("setfacl", "-m", "u:61009:rx", project_path)
        cluster.flush_mount(0)

        cluster.partition_nodes("mount-0")
        os.chmod(project_path, 0o750)
        time.sleep(8)
        cluster.heal_partitions()
        require_within(lambda: get_status(mount_path)["discarded"])
        require_within(lambda: cluster.count_sessions(0) > 1)
        run_epochfs("recover", mount_path)

        return {"tmpfs": "ok", "bind mount": "ok", "connect": "ok", "second flock": "EAGAIN"}, {
            "tmpfs": get_outcome(read_file, f"{project_path}/tmp/file"),
            "bind mount": get_outcome(read_file, bind_path / "file"),
            "connect": get_outcome(socket.socket(socket.AF_UNIX).connect, f"{project_path}/socket"),
            "second flock": get_outcome(lock_directory, f"{project_path}/lock"),
        }


run_reproducer(run_case)
