"""One damaged block on the leader's disk hides files, and later writes corrupt all replicas.

Trigger: on the leader of three servers, overwrite 10 bytes in the first block of the second RocksDB
table of a level. That block holds entries of one large directory. List that directory and create
200 files in it. Finally stop that server for good, so that only the two intact disks remain.
Expected: the listing is complete, every committed name survives, and `fsck` is clean. `--control`
omits the damage.
"""
import base64
import os
import time
from random import Random

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, make_outcome, run_reproducer

FILE_COUNT = 90_000


def make_name(index):
    return base64.urlsafe_b64encode(Random(index).randbytes(186)).decode()


def find_second_table(cluster, server_id):
    store = cluster.directory / f"data/server-{server_id}/shard-0/current/store"
    tables = sorted(store.glob("*.sst"))
    print("tables:", [(table.name, table.stat().st_size) for table in tables])
    return tables[[table.stat().st_size > 15 << 20 for table in tables].index(True) + 1]


def count_listed_names(directory):
    try:
        return len(os.listdir(directory))
    except OSError as error:
        print(error)
        return 0


def check_saved_files():
    with start_cluster(
        "--servers=3",
        "--shards=1",
        "--edges=0",
        "--mounts=1",
        "--rtt=1ms",
        "-o",
        "disk_cache=0",
        "-o",
        "busy_poll=0",
    ) as cluster:
        mount = cluster.get_mount_path(0)
        directory = mount / "directory"
        directory.mkdir()
        names = [make_name(index) for index in range(FILE_COUNT)]
        for name in names:
            os.mknod(directory / name)
        run_epochfs("flush", mount)
        # Each clean restart writes one table, and eight tables start a compaction.
        for _ in range(8):
            cluster.stop_nodes()
            cluster.start_nodes()
        time.sleep(2)
        leader_id = cluster.get_admin_status("--wait", "1min", check=True)["shards"][0]["leader"]
        table = find_second_table(cluster, leader_id)
        if not IS_CONTROL:
            with table.open("r+b") as file:
                file.seek(100)
                file.write(b"corruption")

        old_count = len(names)
        listed_count = count_listed_names(directory)
        print(f"listed {listed_count} of {old_count}")
        try:
            for index in range(200):
                os.mknod(directory / make_name(old_count + index))
            run_epochfs("flush", mount)
            names += [make_name(old_count + index) for index in range(200)]
        except (OSError, RuntimeError) as error:
            print("creates failed:", error)
        print("damage was detected:", bool(list(cluster.directory.glob("data/*/shard-0/damaged"))))

        time.sleep(1)
        cluster.stop_nodes()
        cluster.start_nodes()
        cluster.kill_node(f"server-{leader_id}")
        print("listed on the intact servers:", count_listed_names(directory))
        lost_count = sum(not os.path.exists(directory / name) for name in names)
        result = run_epochfs("fsck", mount, check=False)
        print("fsck:", (result.stdout + result.stderr)[-700:])
        return make_outcome(
            listed_count == old_count and lost_count == 0 and result.returncode == 0,
            f"{old_count} names listed, 0 of {len(names)} lost, fsck status 0",
            f"{listed_count} listed, {lost_count} lost, fsck status {result.returncode}",
        )


run_reproducer(check_saved_files)
