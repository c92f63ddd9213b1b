"""Each damaged block takes 3 s to repair while one follower is too far behind for the log.

Trigger: server 2 returns after the log has passed it. The 4 MiB of one file are damaged on the disk
of the leader, and a mount reads that file. Server 1 is intact and current. With --control server 1
lags instead, and server 2 is current.

Expected: the leader fetches the blocks from the current replica, so the read takes under 30 s.
"""

import os
import re

from support.cluster import start_cluster
from support.files import BLOCK_BYTES, MIB, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

DATA = os.urandom(4 * MIB)
DISK_LIMIT_BYTES = 256 * MIB  # Limits the log to 32 MiB.
TIMEOUT_SECONDS = 30


def damage_blocks(cluster):
    for path in cluster.get_data_path("server-0").rglob("*.blob"):
        content = path.read_bytes()
        with path.open("r+b") as file:
            for begin in range(0, len(DATA), BLOCK_BYTES):
                if (offset := content.find(DATA[begin:][:32])) >= 0:
                    os.pwrite(file.fileno(), bytes(8), offset)


def check_read():
    options = ["--servers=3", "--shards=1", "--mounts=1", "--edges=0", "--rtt=1ms"]
    with start_cluster(*options, "-o", "disk_cache=0") as cluster:
        for name in cluster.list_nodes("server"):
            command_line = cluster.command_lines[name]
            command_line[command_line.index("--disk-limit") + 1] = str(DISK_LIMIT_BYTES)
            cluster.restart_node(name)
        cluster.wait_until_healthy()
        write_file(cluster.get_path(0, "saved"), DATA)
        require_within(
            lambda: cluster.get_admin_status()["shards"][0]["leader"] == 0, 60, "server 0 to lead"
        )
        lagging_name = "server-1" if IS_CONTROL else "server-2"
        cluster.stop_node(lagging_name)
        write_file(cluster.get_path(0, "other"), os.urandom(70 * MIB))
        cluster.restart_node("mount-0")
        damage_blocks(cluster)
        cluster.start_node(lagging_name)

        output = cluster.run_shell(f"cat {cluster.get_path(0, 'saved')} | wc -c", TIMEOUT_SECONDS)
        repair_times = re.findall(r"T(\S{10})\S* .*repaired the", cluster.read_log("server-0"))
        print(f"repair_count={len(repair_times)}, the last at {repair_times[-4:]}")
        print("healthy_servers:", cluster.get_admin_status()["shards"][0]["healthy_servers"])
        return str(len(DATA)), output


run_reproducer(check_read)
