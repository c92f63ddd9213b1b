"""After a cut, a running mount silently continues on a removed server's copy of a backup.

Trigger: a server is replaced, and its machine then runs a test of an earlier backup, as in bug 580.
The mount was started with that address. A cut then ends its session, with nothing lost.
Expected: the mount still has its committed file, and production gets the file that it saves next.
Control: the old machine stays stopped.
"""

import os
import shutil

from support.cluster import start_cluster
from support.files import write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    options = ["--servers=1", "--shards=1", "--spare-servers=1", "--mounts=1", "--edges=0"]
    with start_cluster(*options, "--rtt=2ms", "--lease=5s") as cluster:
        old_address, new_address = map(cluster.get_address, ("server-0", "server-1"))
        backup_path = cluster.work_directory / "backup"
        cluster.stop_node("server-0")
        shutil.copytree(cluster.get_data_path("server-0"), backup_path)
        cluster.start_node("server-0")
        cluster.run_admin("replace-server", 0, new_address)
        cluster.run_admin("status", "--wait=100s")
        write_file(cluster.get_path(0, "before"), b"saved")
        cluster.stop_node("server-0")
        if not IS_CONTROL:
            shutil.rmtree(cluster.get_data_path("server-0"))
            shutil.copytree(backup_path, cluster.get_data_path("server-0"))
            cluster.start_node("server-0")

        session_count = cluster.count_sessions(0)
        expiry_text = f"session_id={cluster.get_status(0)['session']['session_id']} of client"
        cluster.partition_nodes("mount-0")
        require_within(lambda: expiry_text in cluster.read_log("server-1"), 60, "the expiry")
        cluster.heal_partitions()
        require_within(lambda: cluster.count_sessions(0) > session_count, 60, "a new session")
        write_file(cluster.get_path(0, "after"), b"saved")
        cluster.flush_mount(0)
        actual = {"running mount": sorted(os.listdir(cluster.get_path(0)))}

        cluster.command_lines["mount-0"] = [
            word.replace(old_address, new_address) for word in cluster.command_lines["mount-0"]
        ]
        cluster.restart_node("mount-0")
        actual["production"] = sorted(os.listdir(cluster.get_path(0)))
        return dict.fromkeys(actual, ["after", "before"]), actual


run_reproducer(run_case)
