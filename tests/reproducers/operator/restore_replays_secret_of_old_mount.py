"""After a restore, a secret that a 0.3.0 mount has saved is replayed without the earlier chmod.

Trigger: that of restore_replays_secret_without_chmod.py, with mounts of release 0.3.0 on an
upgraded server and upgraded edges.
Expected: another user cannot read the secret. It was never readable.
Control: the writer's mount is killed before the edges start.
"""

import shutil
import signal

from support.cluster import start_cluster
from support.files import read_file
from support.processes import EPOCHFS, RELEASED_BINARY, require_within, run_command
from support.runner import IS_CONTROL, make_outcome, run_reproducer
from support.user_process import USER_ID

SECRET = "f3A9-kQ7z"


def has_secret(directory):
    return run_command("grep", "-rqF", SECRET, directory, check=False).returncode == 0


def run_case():
    options = ["--servers=1", "--shards=1", "--rtt=4ms", "--lease=6s", "-o", "busy_poll=0"]
    with start_cluster(*options, binary=RELEASED_BINARY) as cluster:
        writer_path, other_path = cluster.get_mount_path(0), cluster.get_mount_path(1)
        data_path = cluster.get_data_path("server-0")
        backup_path = cluster.work_directory / "backup"
        edge_names = cluster.list_nodes("edge")
        cluster.stop_node("mount-0")
        for name in ["server-0", *edge_names]:
            cluster.restart_node(name, EPOCHFS)
        cluster.command_lines["mount-0"] += ["-o", "fold_time=60s"]  # Delays the secret's commit.
        cluster.start_node("mount-0")
        (other_path / "project").mkdir()
        (writer_path / "project/keys").mkdir()
        (writer_path / "project/keys/readme").write_text("public")
        cluster.flush_mount(0)
        cluster.stop_node("server-0")
        shutil.copytree(data_path, backup_path)
        cluster.start_node("server-0")

        (other_path / "project").chmod(0o700)
        cluster.flush_mount(1)
        (writer_path / "project/keys/key").write_text(SECRET)

        for name in ["server-0", *edge_names]:
            cluster.stop_node(name)
            shutil.rmtree(cluster.get_data_path(name))
        shutil.copytree(backup_path, data_path)
        cluster.restore_servers("server-0")
        cluster.stop_node("mount-1", signal.SIGKILL)
        if IS_CONTROL:
            cluster.kill_node("mount-0")
        for name in edge_names:
            cluster.start_node(name)
        if not IS_CONTROL:
            edge_paths = list(map(cluster.get_data_path, edge_names))
            require_within(lambda: all(map(has_secret, edge_paths)), 60, "refilled edges")
        cluster.start_node("server-0")
        cluster.start_node("mount-1", EPOCHFS)

        user = cluster.start_user_process(USER_ID)
        content = user.run_call(read_file, f"{other_path}/project/keys/key")
        return make_outcome(content != SECRET.encode(), "an error", content)


run_reproducer(run_case)
