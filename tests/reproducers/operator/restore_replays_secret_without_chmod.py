"""After the documented restore, a secret from after the backup is replayed without its chmod.

Trigger: after the backup, one mount closes a directory. A mount that has committed nothing since
then saves a secret beneath it. The restore empties the edges, but that mount fills them again
before it reaches the servers, which then recover its session from them.
Expected: another user cannot read the secret. It was never readable.
Control: the mount is killed before the edges start.
"""

import shutil
import signal
import time

from support.cluster import start_cluster
from support.files import read_file
from support.runner import IS_CONTROL, make_outcome, run_reproducer
from support.user_process import USER_ID


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=4ms", "--lease=6s") as cluster:
        writer_path, other_path = cluster.get_mount_path(0), cluster.get_mount_path(1)
        data_path = cluster.get_data_path("server-0")
        backup_path = cluster.work_directory / "backup"
        edge_names = cluster.list_nodes("edge")
        (other_path / "project").mkdir()
        (writer_path / "project/keys").mkdir()
        (writer_path / "project/keys/readme").write_text("public")
        cluster.flush_mount(0)
        cluster.stop_node("server-0")
        shutil.copytree(data_path, backup_path)
        cluster.start_node("server-0")

        (other_path / "project").chmod(0o700)
        cluster.flush_mount(1)
        (writer_path / "project/keys/key").write_text("secret")

        # The five steps of "Back up and restore" in docs/operations.md.
        for name in ["server-0", *edge_names]:
            cluster.stop_node(name)
            shutil.rmtree(cluster.get_data_path(name))
        shutil.copytree(backup_path, data_path)
        if IS_CONTROL:
            cluster.send_signal("mount-0", signal.SIGKILL)
        for name in edge_names:
            cluster.start_node(name)
        time.sleep(3)
        cluster.start_node("server-0")
        cluster.wait_until_healthy()
        for name in cluster.list_nodes("mount"):
            cluster.restart_node(name)

        user = cluster.start_user_process(USER_ID)
        content = user.run_call(read_file, f"{other_path}/project/keys/key")
        mode = (other_path / "project").stat().st_mode & 0o777
        return make_outcome(content != b"secret", "an error", f"{content} beneath mode {mode:o}")


run_reproducer(run_case)
