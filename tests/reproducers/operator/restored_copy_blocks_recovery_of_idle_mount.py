"""After the test of a backup, a dead mount's files stay blocked while one of three edges is down.

Trigger: a mount commits its file and dies, and one edge fails. The operator stops the server for a
backup, and verifies the backup on a separate address before the production server starts again.
The copy makes the two other edges discard the mount's log, because it has no epochs.

Expected: the production server recovers the session from those two edges, so the file is readable.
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
        time.sleep(1.5)
        cluster.stop_node("mount-0", signal.SIGKILL)
        cluster.stop_node(cluster.list_nodes("edge")[0], signal.SIGKILL)
        cluster.stop_node("server-0")
        backup_directory = cluster.work_directory / "backup"
        run_command("cp", "-a", cluster.get_data_path("server-0"), backup_directory)
        if not IS_CONTROL:
            process = start_copy(cluster, backup_directory)
            time.sleep(10)
            process.kill()
        cluster.start_node("server-0")
        return "old", cluster.run_shell(f"cat {cluster.get_path(1, 'old')}", 30)


run_reproducer(run_case)
