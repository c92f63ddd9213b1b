"""`admin status` lists a server with an empty disk as healthy.

Trigger: a script replaces the disk of each of 3 servers in turn. It stops the server, starts it
with an empty data directory, waits for READY=1 as `systemctl start` does, and polls `epochfs admin
status` until the server is healthy on all shards. With --control it sleeps 3 s before it polls.

Expected: a server that is listed as healthy has the data, and all saved files survive.
"""

import hashlib
import os
import shutil
import signal
import socket
import time

from support.cluster import start_cluster
from support.processes import require_within, run_command, run_epochfs, run_with_timeout
from support.runner import IS_CONTROL, Outcome, run_reproducer

FILE_COUNT = 20
FILE_BYTES = 10 << 20


def measure_disk_bytes(path):
    return int(run_command("du", "-sB1", path, check=False).stdout.split()[0])


def check_disk_replacement():
    with start_cluster(
        "--servers=3", "--shards=1", "--mounts=1", "--rtt=2ms", "--lease=5s"
    ) as cluster:
        mount_path = cluster.get_mount_path(0)
        digests = {}
        for index in range(FILE_COUNT):
            content = os.urandom(FILE_BYTES)
            (mount_path / f"file-{index}").write_bytes(content)
            digests[f"file-{index}"] = hashlib.sha256(content).hexdigest()
        run_epochfs("flush", mount_path)
        cluster.wait_until_healthy()

        notifications = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        notifications.settimeout(30)
        os.environ["NOTIFY_SOCKET"] = str(cluster.work_directory / "notify")
        notifications.bind(os.environ["NOTIFY_SOCKET"])

        def is_listed_as_healthy(server_id):
            shards = cluster.get_admin_status().get("shards")
            return shards and all(server_id in shard["healthy_servers"] for shard in shards)

        false_report_count = 0
        for server_id in (2, 1, 0):
            name = f"server-{server_id}"
            data_directory = cluster.directory / "data" / name
            cluster.stop_node(name)
            shutil.rmtree(data_directory)
            cluster.start_node(name)
            notifications.recv(100)
            time.sleep(3 if IS_CONTROL else 0)
            require_within(lambda: is_listed_as_healthy(server_id), 60, f"a healthy {name}")
            disk_bytes = measure_disk_bytes(data_directory)
            print(
                f"{name} is listed as healthy with {disk_bytes >> 20} of "
                f"{FILE_COUNT * FILE_BYTES >> 20} MiB"
            )
            false_report_count += disk_bytes < FILE_COUNT * FILE_BYTES // 2

        cluster.stop_node("mount-0", signal.SIGKILL)
        cluster.start_node("mount-0")
        _, output = run_with_timeout(["sha256sum", *(mount_path / name for name in digests)], 40)
        intact_count = sum(digest in output for digest in digests.values())
        return Outcome(
            false_report_count == 0 and intact_count == FILE_COUNT,
            f"expected 0 false reports and {FILE_COUNT} intact files; got {false_report_count} "
            f"and {intact_count}",
        )


run_reproducer(check_disk_replacement, needs_disk=True)
