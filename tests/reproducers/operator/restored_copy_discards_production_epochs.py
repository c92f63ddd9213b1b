"""A restored copy of the servers discards the saved epochs on the production edges.

Trigger: the operator starts a backup on a separate address, to test it or to fetch a deleted file.
Its cluster file names only that address, and has no [[site]]. A production mount saves a file and
is killed before the commit. With --control the copy is not started.

Expected: the copy contacts no production edge, and the production servers recover the saved file.
"""

import re
import signal
import subprocess
import time
import tomllib

from support.cluster import start_cluster
from support.processes import EPOCHFS, run_command, run_epochfs, run_with_timeout
from support.runner import IS_CONTROL, Outcome, run_reproducer


def start_copy(cluster, backup_directory):
    config = tomllib.loads((cluster.directory / "cluster.toml").read_text())
    address = re.sub(r":\d+$", ":7999", config["servers"][0])
    config_path = cluster.work_directory / "copy.toml"
    config_path.write_text(f'name = "{config["name"]}"\nservers = ["{address}"]\nshard_count = 1\n')
    with open(cluster.directory / "log/copy.log", "w") as log:
        process = subprocess.Popen(
            [
                EPOCHFS,
                "server",
                "--config",
                config_path,
                "--id",
                "0",
                "--data-directory",
                backup_directory,
                "--credential",
                cluster.directory / "credentials/server-0.pem",
                "--metrics",
                "none",
            ],
            stdout=log,
            stderr=log,
        )
    cluster.processes.append(process)
    cluster.pids["copy"] = process.pid


def check_saved_file():
    with start_cluster("--servers=1", "--shards=1", "--rtt=4ms", "--lease=8s") as cluster:
        mount_path = cluster.get_mount_path(0)
        (mount_path / "old").write_text("old")
        run_epochfs("flush", mount_path)
        backup_directory = cluster.work_directory / "backup"
        cluster.stop_node("server-0")
        run_command("cp", "-a", cluster.directory / "data/server-0", backup_directory)
        cluster.start_node("server-0")
        cluster.wait_until_healthy()

        if not IS_CONTROL:
            start_copy(cluster, backup_directory)
        time.sleep(7)
        (mount_path / "new").write_text("saved")
        cluster.stop_node("mount-0", signal.SIGKILL)
        _, output = run_with_timeout(["cat", cluster.get_mount_path(1) / "new"], 40)
        if not IS_CONTROL:
            print(cluster.read_log("copy"))
        return Outcome(output == "saved", f"expected 'saved'; got {output!r}")


run_reproducer(check_saved_file)
