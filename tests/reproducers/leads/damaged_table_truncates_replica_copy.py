"""One damaged block on the leader's disk gives a new replica that silently lacks files.

Trigger: on the leader of three servers, overwrite 10 bytes in the first block of the second RocksDB
table of a level. Then replace a server with `admin replace-server`.
Expected: all committed files stay readable, whichever server leads. `--control` omits the damage.
"""
import os
import signal
import time
from random import Random

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, make_outcome, run_reproducer

ROUND_COUNT = 8
FILES_PER_ROUND = 5000


def make_content(round_index, file_index):
    return Random(round_index * FILES_PER_ROUND + file_index).randbytes(900)


def find_second_table(cluster, server_id):
    store = cluster.directory / f"data/server-{server_id}/shard-0/current/store"
    tables = sorted(store.glob("*.sst"))
    print("tables:", [(table.name, table.stat().st_size) for table in tables])
    return tables[[table.stat().st_size > 15 << 20 for table in tables].index(True) + 1]


def count_lost_files(mount):
    lost_count = 0
    for round_index in range(ROUND_COUNT):
        directory = mount / str(round_index)
        try:
            names = set(os.listdir(directory))
        except OSError as error:
            print(error)
            names = set()
        for file_index in range(FILES_PER_ROUND):
            try:
                lost_count += str(file_index) not in names or (
                    directory / str(file_index)
                ).read_bytes() != make_content(round_index, file_index)
            except OSError:
                lost_count += 1
    return lost_count


def get_leader_id(cluster):
    return cluster.get_admin_status(check=True)["shards"][0]["leader"]


def check_replica_copy():
    with start_cluster(
        "--servers=3",
        "--shards=1",
        "--spare-servers=1",
        "--edges=0",
        "--mounts=1",
        "--rtt=1ms",
        "-o",
        "close=async,disk_cache=0",
        "-o",
        "busy_poll=0",
    ) as cluster:
        mount = cluster.get_mount_path(0)
        # After 128 MiB the log is trimmed, so that a new replica needs a snapshot.
        (mount / "large").write_bytes(os.urandom(150 << 20))
        # Each clean restart writes one table, and eight tables start a compaction.
        for round_index in range(ROUND_COUNT):
            (mount / str(round_index)).mkdir()
            for file_index in range(FILES_PER_ROUND):
                (mount / f"{round_index}/{file_index}").write_bytes(
                    make_content(round_index, file_index)
                )
            run_epochfs("flush", mount)
            cluster.stop_nodes()
            cluster.start_nodes()
        time.sleep(2)
        leader_id = cluster.get_admin_status("--wait", "1min", check=True)["shards"][0]["leader"]
        table = find_second_table(cluster, leader_id)
        if not IS_CONTROL:
            with table.open("r+b") as file:
                file.seek(100)
                file.write(b"corruption")
        cluster.run_admin("replace-server", leader_id, cluster.get_address("server-3"))
        print(
            "after replace-server:",
            cluster.get_admin_status("--wait", "1min", check=True)["shards"],
        )
        print("damage was detected:", bool(list(cluster.directory.glob("data/*/shard-0/damaged"))))
        for _ in range(8):
            if get_leader_id(cluster) == 3:
                break
            cluster.kill_node(f"server-{get_leader_id(cluster)}", signal.SIGKILL)
            time.sleep(4)
            if get_leader_id(cluster) != 3:
                cluster.start_nodes()
        lost_count = count_lost_files(mount)
        print("at the end:", cluster.get_admin_status(check=True)["shards"])
        result = run_epochfs("fsck", mount, check=False)
        print("fsck:", result.returncode, (result.stdout + result.stderr)[-500:])
        return make_outcome(
            lost_count == 0,
            f"0 of {ROUND_COUNT * FILES_PER_ROUND} committed files lost",
            f"{lost_count} lost with leader_id={get_leader_id(cluster)}",
        )


run_reproducer(check_replica_copy)
