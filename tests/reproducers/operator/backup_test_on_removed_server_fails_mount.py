"""A mount fails permanently and loses its changes, because a removed server runs a backup's copy.

Trigger: a server is replaced, and its machine then runs a test of an earlier backup. The mount
still lists that address. The production server restarts, with its disk intact, within the lease.
Expected: the mount continues after the restart, and its saved file is readable.
Control: the copy is stopped before that restart.
"""

import shutil
import time

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer

OUTAGE_SECONDS = 3


def run_case():
    with start_cluster(
        *("--servers=1", "--shards=1", "--spare-servers=1", "--mounts=1"),
        *("--rtt=2ms", "-o", "busy_poll=0"),
    ) as cluster:
        file_path = cluster.get_mount_path(0) / "file"
        backup_path = cluster.work_directory / "backup"
        cluster.stop_node("server-0")
        shutil.copytree(cluster.get_data_path("server-0"), backup_path)
        cluster.start_node("server-0")
        cluster.run_admin("replace-server", 0, cluster.get_address("server-1"))
        cluster.run_admin("status", "--wait=60s")
        file_path.write_text("saved")
        cluster.flush_mount(0)

        cluster.stop_node("server-0")
        shutil.rmtree(cluster.get_data_path("server-0"))
        shutil.copytree(backup_path, cluster.get_data_path("server-0"))
        cluster.start_node("server-0")
        time.sleep(5)
        if IS_CONTROL:
            cluster.stop_node("server-0")
        cluster.stop_node("server-1")
        time.sleep(OUTAGE_SECONDS)
        cluster.start_node("server-1")
        time.sleep(5)
        print(cluster.read_log("mount-0")[-900:], cluster.read_log("server-0")[-900:])
        return "saved", cluster.run_shell(f"cat {file_path}", 20)


run_reproducer(run_case)
