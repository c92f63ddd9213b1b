"""A store from which release 0.4.0 has dropped records stays wrong after the upgrade.

Trigger: the steps of repair_loses_cached_table_block.py on release 0.4.0 leave server 1 without the
records of one block. All servers are then upgraded. With --copied, server 2 has first copied that
store, so the wrong stores are a majority. --unattended does the same, and omits the operator's
step. With --only-copies server 1 has a copy too, so only that step can replace the stores. With
--control the repair drops nothing.

Expected: `fsck` blames no intact replica. After the step of docs/damage.md for the replicas that it
still names, every replica has all files, and the wrong store is kept.
"""

import os
import re
import shutil
import sys
from random import Random

from support.cluster import start_cluster
from support.processes import (
    EPOCHFS,
    RELEASED_BINARY_0_4_0,
    require_within,
    run_with_timeout,
    wait_until,
)
from support.runner import IS_CONTROL, run_reproducer

IS_UNATTENDED = "--unattended" in sys.argv
HAS_ONLY_COPIES = "--only-copies" in sys.argv
IS_COPIED = "--copied" in sys.argv or IS_UNATTENDED or HAS_ONLY_COPIES
NAMES = [f"{directory}/{index}" for directory in range(30) for index in range(100)]
DAMAGED_NAMES = ["10/50", "25/50"]


def make_content(name):
    return Random(name).randbytes(900)


def get_shard_path(cluster, server_id):
    return cluster.get_data_path(f"server-{server_id}") / "shard-0"


def flip_bit_in_table(cluster, content):
    for path in get_shard_path(cluster, 1).glob("current/store/*.sst"):
        if (offset := path.read_bytes().find(content[100:132])) >= 0:
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes([content[100] ^ 1]), offset)
            return
    raise RuntimeError("no table of server 1 has the content")


def get_shard(cluster):
    return cluster.get_admin_status().get("shards", [{}])[0]


def make_server_1_lead(cluster):
    """Leaves server 0, the preferred leader, stopped."""
    cluster.wait_until_healthy()
    require_within(lambda: get_shard(cluster).get("leader") == 0, 60, "server 0 to lead")
    cluster.stop_node("server-0")
    require_within(lambda: get_shard(cluster).get("leader") == 1, 30, "server 1 to lead")


def run_fsck(cluster):
    return run_with_timeout([EPOCHFS, "fsck", cluster.get_mount_path(0)], 60)


def drop_records_on_server_1(cluster):
    make_server_1_lead(cluster)
    (cluster.get_mount_path(0) / ("3/50" if IS_CONTROL else DAMAGED_NAMES[0])).read_bytes()
    cluster.start_node("server-0")
    cluster.wait_until_healthy()
    for name in DAMAGED_NAMES:
        flip_bit_in_table(cluster, make_content(name))
    run_fsck(cluster)
    cluster.wait_until_healthy()
    cluster.restart_node("server-1")
    cluster.wait_until_healthy()


def copy_store_to_server_2(cluster):
    """The log is too short to require a copy, so this does what one would."""
    for name in ["server-1", "server-2"]:
        cluster.stop_node(name)
    for source_id, destination_id in [(1, 2), (2, 1)] if HAS_ONLY_COPIES else [(1, 2)]:
        store_path = get_shard_path(cluster, destination_id) / "current/store"
        shutil.rmtree(store_path)
        shutil.copytree(
            get_shard_path(cluster, source_id) / "current/store",
            store_path,
            ignore=shutil.ignore_patterns("damaged-block-*"),
            copy_function=shutil.copyfile,
        )
    for name in ["server-1", "server-2"]:
        cluster.start_node(name)
    cluster.wait_until_healthy()


def list_blamed_ids(cluster):
    report = run_fsck(cluster)[1]
    print(*report.splitlines()[-4:], sep="\n")
    return sorted(map(int, re.findall(r"the replica on server_id=(\d+) differs", report)))


def replace_stores(cluster, server_ids):
    for server_id in server_ids:
        cluster.stop_node(f"server-{server_id}")
    for server_id in server_ids:
        shard_path = get_shard_path(cluster, server_id)
        (shard_path / "damaged").mkdir(exist_ok=True)
        (shard_path / "current/store").rename(shard_path / "damaged/wrong-store")
        cluster.start_node(f"server-{server_id}")
    cluster.wait_until_healthy()


def check_saved_files():
    options = ["--servers=3", "--shards=1", "--mounts=1", "--edges=0", "--rtt=1ms"]
    options += ["-o", "disk_cache=0,close=async"]
    with start_cluster(*options, binary=RELEASED_BINARY_0_4_0) as cluster:
        mount_path, server_names = cluster.get_mount_path(0), cluster.list_nodes("server")
        reference_path = cluster.work_directory / "reference"
        for path, name in ((path, name) for path in [mount_path, reference_path] for name in NAMES):
            (path / name).parent.mkdir(parents=True, exist_ok=True)
            (path / name).write_bytes(make_content(name))
        cluster.flush_mount(0)
        for name in ["mount-0", *server_names]:  # A stopping server writes its tables.
            cluster.stop_node(name)
        for name in [*server_names, "mount-0"]:
            cluster.start_node(name)
        drop_records_on_server_1(cluster)
        # The replacement is expected even if a compaction has happened to save the records.
        wrong_ids = list_blamed_ids(cluster)
        print("blamed by release 0.4.0:", wrong_ids)
        if IS_COPIED:
            copy_store_to_server_2(cluster)

        cluster.upgrade_servers_and_edges()
        cluster.restart_node("mount-0", EPOCHFS)
        if IS_UNATTENDED:
            wait_until((get_shard_path(cluster, 2) / "damaged").exists, 60)
        elif IS_COPIED:
            blamed_ids = list_blamed_ids(cluster)
            if 0 in blamed_ids:
                return "server 0 is not blamed", f"blamed_ids={blamed_ids}"
            if HAS_ONLY_COPIES and wrong_ids and blamed_ids != [1, 2]:
                return "blamed_ids=[1, 2]", f"blamed_ids={blamed_ids}"
            replace_stores(cluster, [1, 2] if HAS_ONLY_COPIES else blamed_ids)
        kept_path = get_shard_path(cluster, 1) / "damaged"
        kept_pattern = "*/*.sst" if HAS_ONLY_COPIES else "*/damaged-block-*"
        is_kept = wait_until(lambda: any(kept_path.glob(kept_pattern)), 30)
        make_server_1_lead(cluster)
        cluster.restart_node("mount-0")
        diff_status, _ = run_with_timeout(["diff", "-rq", mount_path, reference_path], 40)
        return (
            "is_kept=True diff_status=0 fsck_status=0",
            f"is_kept={is_kept} diff_status={diff_status} fsck_status={run_fsck(cluster)[0]}",
        )


run_reproducer(check_saved_files)
