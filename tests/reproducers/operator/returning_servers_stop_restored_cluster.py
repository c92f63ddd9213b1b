"""Servers of an abandoned history stop the restored cluster, even after they are stopped again.

Trigger: a backup is taken, and all 3 servers are then replaced. The backup is restored on the old
servers. Later all machines boot, the new ones first and with their data directories. They elect a
leader of shard 0 and probe the old servers, until they are stopped. With --control they stay down.

Expected: the restored cluster ignores them, and saves a file within 30 s after they have stopped.
"""

import shutil
import time

from support.cluster import start_cluster
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer

OLD_SERVERS = ["server-0", "server-1", "server-2"]
NEW_SERVERS = ["server-3", "server-4", "server-5"]


def run_case():
    options = ["--servers=3", "--spare-servers=3", "--shards=1", "--mounts=1", "--edges=0"]
    with start_cluster(*options, "--rtt=2ms") as cluster:

        def restart_old_servers(source, destination):
            for name in OLD_SERVERS:
                cluster.stop_node(name)
            for name in OLD_SERVERS:
                shutil.rmtree(destination / name, ignore_errors=True)
                run_command("cp", "-a", source / name, destination / name)
            for name in OLD_SERVERS:
                cluster.start_node(name)
            cluster.wait_until_healthy()

        def save_file(name):
            return cluster.run_shell(f"echo x > {cluster.get_path(0, name)} && echo saved", 30)

        cluster.stop_node("mount-0")
        restart_old_servers(cluster.directory / "data", cluster.work_directory)
        for server_id, name in enumerate(NEW_SERVERS):
            words = cluster.command_lines[name]
            cluster.run_admin("replace-server", server_id, words[words.index("--listen") + 1])
        cluster.run_admin("status", "--wait", "90s", timeout=100)
        for name in NEW_SERVERS:
            cluster.stop_node(name)
        restart_old_servers(cluster.work_directory, cluster.directory / "data")
        cluster.start_node("mount-0")
        if save_file("before") != "saved":
            raise RuntimeError("the restored cluster does not save")

        for name in OLD_SERVERS:
            cluster.stop_node(name)
        for name in [] if IS_CONTROL else NEW_SERVERS:
            cluster.start_node(name)
        time.sleep(4)
        for name in OLD_SERVERS:
            cluster.start_node(name)
            time.sleep(2)
        for name in [] if IS_CONTROL else NEW_SERVERS:
            cluster.stop_node(name)
        result = save_file("after")
        status = cluster.run_admin("status", check=False, timeout=90)
        print(status.stdout, status.stderr)
        print(*cluster.read_log("server-0").splitlines()[-4:], sep="\n")
        return "saved", result


run_reproducer(run_case)
