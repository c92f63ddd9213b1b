"""A read error that has ended leaves all replicas waiting for a replacement, even after restarts.

Trigger: on each of three servers, one compaction reads a wrong bit of a table. The storage returns
the right bytes again before the next write. With --control the bit stays wrong in a different block
of each replica, which is the more severe fault.

Expected: each server restarts by itself, the shard becomes healthy, and the file is intact.
"""

import os
import resource
import signal

from support.cluster import start_cluster
from support.files import BLOCK_BYTES, MIB, read_file
from support.processes import require_within, wait_until
from support.runner import IS_CONTROL, run_reproducer

COMPACTION_TABLE_COUNT = 8  # level0_file_num_compaction_trigger
RECORD_COUNT = 1500
MAX_FILE_BYTES = 3 * MIB


def toggle_bit(path, offset):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def list_tables(cluster, name):
    return list(cluster.get_data_path(name).glob("shard-0/current/store/*.sst"))


def count_segments(cluster, name):
    return len(list(cluster.get_data_path(name).glob("shard-0/current/log/*.segment")))


def check_shard_state():
    options = ["--servers=3", "--shards=1", "--mounts=1", "--edges=0", "--rtt=1ms"]
    with start_cluster(*options) as cluster:
        names = cluster.list_nodes("server")
        path = cluster.get_mount_path(0) / "sparse"
        with path.open("wb") as file:
            for index in range(RECORD_COUNT):
                os.pwrite(file.fileno(), os.urandom(3000), index * BLOCK_BYTES)
        content = read_file(path)
        # The later records of each log are at the start of a new segment, below MAX_FILE_BYTES.
        while any(count_segments(cluster, name) < 2 for name in names):
            (cluster.get_mount_path(0) / "padding").write_bytes(os.urandom(MIB // 4))
        cluster.stop_node("mount-0")
        # Each stop writes a table. A start with enough of them begins with a compaction.
        for count in range(1, COMPACTION_TABLE_COUNT + 1):
            cluster.wait_until_healthy()
            for name in names:
                cluster.send_signal(name, signal.SIGSTOP)
            for name in names:
                # Only the output of a compaction exceeds this limit, which then ends the server.
                if count == COMPACTION_TABLE_COUNT:
                    pid = cluster.pids[name]
                    resource.prlimit(pid, resource.RLIMIT_FSIZE, (MAX_FILE_BYTES, MAX_FILE_BYTES))
                    resource.prlimit(pid, resource.RLIMIT_CORE, (0, 0))
                cluster.send_signal(name, signal.SIGTERM)
                cluster.stop_node(name, signal.SIGCONT)
            if count < COMPACTION_TABLE_COUNT:
                for name in names:
                    cluster.start_node(name)
        print("table counts:", [len(list_tables(cluster, name)) for name in names])
        for index, name in enumerate(names):
            table_path = max(list_tables(cluster, name), key=lambda path: path.stat().st_size)
            offset = 500_000 * (index + 1)
            toggle_bit(table_path, offset)
            cluster.start_node(name)
            require_within(
                lambda: "checksum mismatch" in cluster.read_log(name), 30, "a compaction", 0.01
            )
            cluster.send_signal(name, signal.SIGSTOP)  # Delays the election, which writes.
            if not IS_CONTROL:
                toggle_bit(table_path, offset)
        for name in names:
            cluster.send_signal(name, signal.SIGCONT)
        require_within(
            lambda: all("the process restarts" in cluster.read_log(name) for name in names), 30
        )
        wait_until(cluster.is_healthy, 30, 1)
        print(cluster.run_admin("status", check=False).stdout)
        cluster.start_node("mount-0")
        return {"state": "healthy", "is_intact": True}, {
            "state": cluster.get_admin_status()["shards"][0]["state"],
            "is_intact": read_file(path) == content,
        }


run_reproducer(check_shard_state)
