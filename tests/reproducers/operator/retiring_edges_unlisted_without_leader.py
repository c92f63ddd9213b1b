"""Edges that hold saved epochs are not listed as `retiring` while a shard has no leader.

Trigger: 5 servers with 3 replicas. A mount saves a file on its edges and is killed. Servers 3 and 4
are down, so its home shard has no leader, while shard 0 has one. The operator replaces the three
edges, and empties each one that `admin status` no longer lists. With --control the servers stay up.

Expected: once all servers run, another mount reads the saved file.
"""

import shutil
import signal
import time
import tomllib

from support.cluster import start_cluster
from support.processes import run_epochfs, run_with_timeout
from support.runner import IS_CONTROL, Outcome, run_reproducer

MOUNT_COUNT = 5


def check_retirement():
    options = ["--servers=5", "--replicas=3", "--mounts", MOUNT_COUNT, "--rtt=2ms", "--lease=8s"]
    with start_cluster(*options, "--spare-edges=3") as cluster:
        home_shard_ids = [
            cluster.get_status(index)["session"]["session_id"] >> 48 for index in range(MOUNT_COUNT)
        ]
        writer_index = next(
            index for index, shard_id in enumerate(home_shard_ids) if shard_id in (2, 3)
        )
        directory = cluster.get_mount_path(writer_index) / "work"
        directory.mkdir()
        run_epochfs("flush", directory)
        (directory / "file").write_text("saved")
        cluster.stop_node(f"mount-{writer_index}", signal.SIGKILL)
        stopped_names = [] if IS_CONTROL else ["server-3", "server-4"]
        for name in stopped_names:
            cluster.stop_node(name, signal.SIGKILL)

        old_addresses = tomllib.loads((cluster.directory / "cluster.toml").read_text())["site"][0][
            "edges"
        ]
        new_addresses = tomllib.loads((cluster.directory / "local.toml").read_text())["spare_edges"]
        for old_address, new_address in zip(old_addresses, new_addresses):
            cluster.run_admin("replace-edge", "--site", "site-0", old_address, new_address)
        time.sleep(6)
        listed_addresses = [edge["address"] for edge in cluster.get_admin_status()["edges"]]
        unlisted_names = [
            f"edge-{index}"
            for index, address in enumerate(old_addresses)
            if address not in listed_addresses
        ]
        for name in unlisted_names:
            cluster.stop_node(name)
            shutil.rmtree(cluster.directory / "data" / name)
        for name in unlisted_names + stopped_names:
            cluster.start_node(name)

        _, output = run_with_timeout(
            ["cat", cluster.get_mount_path((writer_index + 1) % MOUNT_COUNT) / "work/file"], 50
        )
        return Outcome(
            output == "saved",
            f"expected 'saved'; got {output.split(': ')[-1]!r} with {len(unlisted_names)} "
            "unlisted edges",
        )


run_reproducer(check_retirement)
