"""A read error that has ended leaves all replicas waiting for a replacement, even after restarts.

Trigger: on each of three servers, one compaction reads a wrong bit of a table. The storage returns
the right bytes again before the next write. With --control the bit stays wrong in a different block
of each replica, which is the more severe fault.

Expected: docs/damage.md says "Read errors that have ended therefore leave no damage, even if they
hit all replicas". So the shard becomes healthy.
"""

import os
import signal
import time

from support.cluster import start_cluster
from support.files import BLOCK_BYTES
from support.processes import require_within, wait_until
from support.runner import IS_CONTROL, run_reproducer

COMPACTION_TABLE_COUNT = 8  # level0_file_num_compaction_trigger


def toggle_bit(path, offset):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def list_tables(cluster, name):
    return sorted(cluster.get_data_path(name).glob("shard-0/current/store/*.sst"))


def check_shard_state():
    options = ["--servers=3", "--shards=1", "--mounts=1", "--edges=0", "--rtt=1ms"]
    with start_cluster(*options) as cluster:
        server_names = cluster.list_nodes("server")
        # The compaction must outlast a stopping server.
        with (cluster.get_mount_path(0) / "sparse").open("wb") as file:
            for index in range(10_000):
                os.pwrite(file.fileno(), os.urandom(3000), index * BLOCK_BYTES)
        # Each stop writes a table. A start with enough of them begins with a compaction.
        for name in server_names:
            while len(list_tables(cluster, name)) < COMPACTION_TABLE_COUNT - 1:
                cluster.restart_node(name)
                require_within(cluster.is_healthy, 30, "a healthy shard", 0.1)
                (cluster.get_mount_path(0) / "log").write_bytes(os.urandom(10))
                time.sleep(0.5)
        for name in ["mount-0", *server_names]:
            cluster.stop_node(name)
        print("table counts:", [len(list_tables(cluster, name)) for name in server_names])
        for index, name in enumerate(server_names):
            path = max(list_tables(cluster, name), key=lambda path: path.stat().st_size)
            offset = 1_000_000 * (index + 1)
            toggle_bit(path, offset)
            cluster.start_node(name)
            require_within(
                lambda: "checksum mismatch" in cluster.read_log(name), 10, "a compaction", 0.01
            )
            cluster.send_signal(name, signal.SIGSTOP)  # Delays the election, which writes.
            if not IS_CONTROL:
                toggle_bit(path, offset)
        for name in server_names:
            cluster.send_signal(name, signal.SIGCONT)
        time.sleep(3)
        if not wait_until(cluster.is_healthy, 15, 1):
            for name in server_names:
                cluster.restart_node(name)
                time.sleep(2)
            wait_until(cluster.is_healthy, 10, 1)
        print(cluster.run_admin("status", check=False).stdout)
        return "healthy", cluster.get_admin_status()["shards"][0]["state"]


run_reproducer(check_shard_state)
