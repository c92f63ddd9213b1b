"""A server with an empty disk adopts the history of an excluded server, and is excluded for good.

Trigger: two backups are taken, and the first is restored. One of 5 servers then gets its disk from
the second backup, and the cluster ignores it. The disk of another server is replaced by an empty
one. It takes the first cluster map that it receives, so the replacement is repeated up to 8 times.
With --control the excluded server is stopped before that.

Expected: the server with the empty disk catches up, which gives 4 healthy replicas.
"""

import shutil
import time

from support.cluster import start_cluster
from support.processes import run_command, wait_until
from support.runner import IS_CONTROL, run_reproducer


def copy_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    destination.parent.mkdir(exist_ok=True)
    run_command("cp", "-a", source, destination)


def run_case():
    options = ["--servers=5", "--shards=1", "--mounts=1", "--edges=0", "--rtt=2ms", "--lease=3s"]
    with start_cluster(*options) as cluster:
        data_directory, servers = cluster.directory / "data", cluster.list_nodes("server")
        first_backup, second_backup = cluster.work_directory / "1", cluster.work_directory / "2"

        def restart_servers(source, destination):
            for name in reversed(servers):
                cluster.stop_node(name)
            for name in servers:
                copy_directory(source / name, destination / name)
            for name in servers:
                cluster.start_node(name)
            cluster.wait_until_healthy()

        def count_healthy_replicas():
            shards = cluster.get_admin_status().get("shards", [{}])
            return len(shards[0].get("healthy_servers", []))

        cluster.stop_node("mount-0")
        restart_servers(data_directory, first_backup)
        restart_servers(data_directory, second_backup)
        restart_servers(first_backup, data_directory)
        cluster.start_node("mount-0")
        cluster.stop_node("server-0")
        copy_directory(second_backup / "server-0", data_directory / "server-0")
        cluster.start_node("server-0")
        time.sleep(5)
        if IS_CONTROL:
            cluster.stop_node("server-0")

        for attempt_index in range(8):
            cluster.stop_node("server-4")
            shutil.rmtree(cluster.get_data_path("server-4"))
            time.sleep(1 + attempt_index * 0.13)
            cluster.start_node("server-4")
            time.sleep(2.5)
            if not wait_until(lambda: count_healthy_replicas() >= 4, 25, 0.3):
                break
        replica_count = min(count_healthy_replicas(), 4)
        print(f"attempt_index={attempt_index}", cluster.run_admin("status", check=False).stdout)
        print(*cluster.read_log("server-4").splitlines()[-3:], sep="\n")
        return "4 healthy replicas", f"{replica_count} healthy replicas"


run_reproducer(run_case)
