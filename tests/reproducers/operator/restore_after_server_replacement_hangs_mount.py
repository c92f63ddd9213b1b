"""After a restore, a mount hangs instead of failing if its shard has left the backup's servers.

Trigger: a backup, `admin replace-server` of every server, and the documented restore. The mount
lists the restored server's address. It makes one change while the servers are stopped.
Expected: after the lease period its calls fail with EIO, and `flush`, which `umount` runs, returns.
Control: no server is replaced.
"""

import shutil
import time

from support.cluster import start_cluster
from support.processes import EPOCHFS, run_with_timeout
from support.runner import IS_CONTROL, run_reproducer

LEASE_SECONDS = 6


def run_case():
    with start_cluster(
        *("--servers=1", "--shards=1", "--spare-servers=1", "--mounts=1", "--edges=0"),
        *("--rtt=2ms", f"--lease={LEASE_SECONDS}s", "-o", "busy_poll=0"),
    ) as cluster:
        mount_path = cluster.get_mount_path(0)
        (mount_path / "old").write_text("old")
        backup_path = cluster.work_directory / "backup"
        cluster.stop_node("server-0")
        shutil.copytree(cluster.get_data_path("server-0"), backup_path)
        cluster.start_node("server-0")

        if not IS_CONTROL:
            cluster.run_admin("replace-server", 0, cluster.get_address("server-1"))
        cluster.run_admin("status", "--wait=60s")
        (mount_path / "new").write_text("new")

        for name in cluster.list_nodes("server"):
            cluster.stop_node(name)
        (mount_path / "new").chmod(0o600)
        for name in cluster.list_nodes("server"):
            shutil.rmtree(cluster.get_data_path(name))
        shutil.copytree(backup_path, cluster.get_data_path("server-0"))
        cluster.restore_servers("server-0")
        for name in cluster.list_nodes("server"):
            cluster.start_node(name)
        cluster.wait_until_healthy()
        time.sleep(2 * LEASE_SECONDS)

        stat_status, output = run_with_timeout(["stat", mount_path / "old"], 15)
        print(output, cluster.run_mount_command("status", 0).stdout)
        flush_status, _ = run_with_timeout([EPOCHFS, "flush", mount_path], 10)
        return {"stat": 1, "flush": 1}, {"stat": stat_status, "flush": flush_status}


run_reproducer(run_case)
