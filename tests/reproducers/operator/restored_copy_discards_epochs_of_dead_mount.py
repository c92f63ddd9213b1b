"""A restored copy of the servers discards the saved epochs of a mount that died before the backup.

Trigger: a mount saves a file on its edges and dies. The operator stops the server for a backup, and
verifies the backup on a separate address before the production server starts again. The cluster
file of the copy has no [[site]].

Expected: the production server recovers the saved file.
Control: the copy is not started.
"""

import re
import signal
import time
import tomllib

from support.cluster import start_cluster
from support.processes import EPOCHFS, run_command
from support.runner import IS_CONTROL, run_reproducer


def start_copy(cluster, backup_directory):
    config = tomllib.loads((cluster.directory / "cluster.toml").read_text())
    address = re.sub(r":\d+$", ":7999", config["servers"][0])
    config_path = cluster.work_directory / "copy.toml"
    config_path.write_text(f'name = "{config["name"]}"\nservers = ["{address}"]\nshard_count = 1\n')
    options = [f"--config={config_path}", "--id=0", f"--data-directory={backup_directory}"]
    options += [f"--credential={cluster.directory}/credentials/server-0.pem", "--metrics=none"]
    return cluster.start_logged_process("copy", EPOCHFS, "server", *options)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=4ms", "--lease=3s") as cluster:
        mount_path = cluster.get_mount_path(0)
        (mount_path / "old").write_text("old")
        cluster.flush_mount(0)
        (mount_path / "new").write_text("saved")
        cluster.stop_node("mount-0", signal.SIGKILL)
        cluster.stop_node("server-0")
        backup_directory = cluster.work_directory / "backup"
        run_command("cp", "-a", cluster.get_data_path("server-0"), backup_directory)
        if not IS_CONTROL:
            process = start_copy(cluster, backup_directory)
            time.sleep(10)
            process.kill()
        cluster.start_node("server-0")
        return "saved", cluster.run_shell(f"cat {cluster.get_path(1, 'new')}", 30)


run_reproducer(run_case)
