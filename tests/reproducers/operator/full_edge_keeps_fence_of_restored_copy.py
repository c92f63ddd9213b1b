"""After the test of a backup, a live mount cannot save on edges that have been full once.

Trigger: a mount is idle while a copy of a backup expires its session, so the edges mark its empty
log as retained. Another mount then briefly fills the edges, which discard that log.
Expected: the first mount's later saves need no round trip of 200 ms to the datacenter.
Control: the copy is not started.
"""

import os
import re
import shutil
import time
import tomllib

from support.cluster import start_cluster
from support.files import MIB, write_file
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
    with start_cluster("--servers=1", "--shards=1", "--rtt=200ms", "--lease=8s") as cluster:
        for name in cluster.list_nodes("edge"):
            command_line = "\0".join(cluster.command_lines[name])
            command_line = re.sub("--disk-limit[=\0][^\0]+", "--disk-limit=64MiB", command_line)
            cluster.command_lines[name] = command_line.split("\0")
            cluster.stop_node(name)
            shutil.rmtree(cluster.get_data_path(name))
            cluster.start_node(name)
        descriptor = os.open(cluster.get_path(0, "file"), os.O_CREAT | os.O_WRONLY | os.O_SYNC)
        cluster.flush_mount(0)
        time.sleep(1)
        cluster.stop_node("server-0")
        backup_directory = cluster.work_directory / "backup"
        run_command("cp", "-a", cluster.get_data_path("server-0"), backup_directory)
        cluster.start_node("server-0")
        process = None if IS_CONTROL else start_copy(cluster, backup_directory)
        time.sleep(18)
        if process:
            process.kill()
        write_file(cluster.get_path(1, "large"), os.urandom(100 * MIB))
        cluster.flush_mount(1)
        assert "no capacity" in cluster.read_log(cluster.list_nodes("edge")[0])
        durations = []
        for _ in range(20):
            start_time = time.monotonic()
            os.write(descriptor, b"x")
            durations.append(time.monotonic() - start_time)
            time.sleep(0.5)
        return "edges", "edges" if min(durations) < 0.1 else "datacenter"


run_reproducer(run_case)
