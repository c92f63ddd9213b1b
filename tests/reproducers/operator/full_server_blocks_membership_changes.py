"""No membership change proceeds while other files have filled the disk of shard 0's leader.

Trigger: another file fills the disk of one of three servers, including its released ballast. The
operator replaces that server with `admin replace-server`, which succeeds.
Expected: the server is `removed` within 60 s, because a replacement works "whether it is up or
not".
Control: the full server leads no shard.
"""

import time

from support.cluster import start_cluster
from support.disks import attach_disk
from support.processes import run_command, wait_until
from support.runner import IS_CONTROL, run_reproducer

DISK_BYTES = 400 << 20


def run_case():
    with start_cluster(
        *("--servers=3", "--shards=1", "--spare-servers=1", "--mounts=1", "--edges=0"),
        *("--rtt=2ms", "-o", "busy_poll=0"),
    ) as cluster:
        server_id = 1 if IS_CONTROL else 0
        name = f"server-{server_id}"
        attach_disk(cluster, name, DISK_BYTES)
        if cluster.get_admin_status("--wait=60s")["shards"][0]["leader"] != 0:
            raise RuntimeError("server 0 does not lead shard 0")
        (cluster.get_mount_path(0) / "file").write_text("data")
        cluster.flush_mount(0)
        for index in range(3):
            path = cluster.get_data_path(name) / f"other-{index}"
            run_command("dd", "if=/dev/zero", f"of={path}", "bs=1M", check=False)
            time.sleep(1)

        def get_state():
            return cluster.get_admin_status()["servers"][server_id]["state"]

        cluster.run_admin("replace-server", server_id, cluster.get_address("server-3"))
        wait_until(lambda: get_state() == "removed", 60, 1)
        print(cluster.run_admin("status").stdout, cluster.read_log(name)[-700:])
        return "removed", get_state()


run_reproducer(run_case)
