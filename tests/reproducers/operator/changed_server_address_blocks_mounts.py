"""A changed server address blocks running mounts.

Trigger: server 1 of 3 gets another port in the cluster file, and the servers are restarted one at a
time. The two other addresses stay, and every shard keeps a majority. With --control the servers are
restarted in the same way with an unchanged file.

Expected: each running mount can still create and save a file within 40 s, which is 8 lease periods.
"""

import re
import socket
from concurrent.futures import ThreadPoolExecutor

from support.cluster import start_cluster
from support.processes import EPOCHFS, run_epochfs, run_with_timeout
from support.runner import IS_CONTROL, Outcome, run_reproducer

MOUNT_COUNT = 3
TIMEOUT_SECONDS = 40


def find_free_address(host):
    with socket.socket() as listener:
        listener.bind((host, 0))
        return f"{host}:{listener.getsockname()[1]}"


def check_mounts():
    with start_cluster(
        "--servers=3", "--shards=3", f"--mounts={MOUNT_COUNT}", "--rtt=4ms", "--lease=5s"
    ) as cluster:
        directories = [
            cluster.get_mount_path(index) / f"directory-{index}" for index in range(MOUNT_COUNT)
        ]
        for directory in directories:
            directory.mkdir()
            run_epochfs("flush", directory)

        config_path = cluster.directory / "cluster.toml"
        config = config_path.read_text()
        old_address = re.search(r'servers = \["[^"]+", "([^"]+)"', config)[1]
        if not IS_CONTROL:
            config_path.write_text(
                config.replace(old_address, find_free_address(old_address.split(":")[0]))
            )
        for name in ("server-1", "server-0", "server-2"):
            cluster.restart_node(name)
        cluster.wait_until_healthy()
        print(cluster.run_admin("status", "--wait", "30s").stdout)

        def write_file(directory):
            script = f"echo data > {directory}/file && {EPOCHFS} flush {directory}"
            return run_with_timeout(["sh", "-c", script], TIMEOUT_SECONDS)[0]

        with ThreadPoolExecutor(MOUNT_COUNT) as pool:
            exit_statuses = list(pool.map(write_file, directories))
        for index, exit_status in enumerate(exit_statuses):
            if exit_status != 0:
                print(run_with_timeout([EPOCHFS, "status", cluster.get_mount_path(index)], 20)[1])
        outcomes = ["timeout" if status is None else f"exit {status}" for status in exit_statuses]
        return Outcome(
            not any(status != 0 for status in exit_statuses),
            f"expected exit 0 on each mount; got {outcomes}",
        )


run_reproducer(check_mounts)
