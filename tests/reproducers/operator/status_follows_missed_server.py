"""`admin status` takes its placement from a server that a restore has missed.

Trigger: server 3 is added after a backup, and receives replicas. The restore misses server 0, and
server 3 stays stopped. With --control no server is added.

Expected: `admin status` says that every shard of the restored cluster waits for server 0, and
names no server that this cluster lacks.
"""

import shutil

from support.cluster import start_cluster
from support.processes import run_command, wait_until
from support.runner import IS_CONTROL, run_reproducer

SERVERS = ["server-0", "server-1", "server-2"]


def list_awaited_ids(cluster):
    result = cluster.run_admin("status", check=False)
    print(result.stdout, result.stderr)
    return [index for index in range(4) if f"wait for server {index}" in result.stdout]


def check_status():
    options = ["--servers=3", "--shards=3", "--spare-servers=1", "--mounts=1", "--edges=0"]
    with start_cluster(*options, "--replicas=3") as cluster:
        for name in ["mount-0", *SERVERS]:
            cluster.stop_node(name)
        for name in SERVERS:
            run_command("cp", "-a", cluster.get_data_path(name), cluster.work_directory / name)
            cluster.start_node(name)
        cluster.wait_until_healthy()
        if not IS_CONTROL:
            cluster.run_admin("replace-server", "2", cluster.get_address("server-3"))
            cluster.run_admin("status", "--wait", "60s")

        for name in [*SERVERS, "server-3"]:
            cluster.stop_node(name)
        for name in SERVERS[1:]:
            shutil.rmtree(cluster.get_data_path(name))
            run_command("cp", "-a", cluster.work_directory / name, cluster.get_data_path(name))
        cluster.restore_servers(*SERVERS[1:])
        for name in SERVERS:
            cluster.start_node(name)
        return [0], wait_until(lambda: list_awaited_ids(cluster))


run_reproducer(check_status)
