"""A server that has used its overdraft cannot be replaced by one with an equal disk.

Trigger: a file system of 3 equal servers is full, a fourth is added, and new files fill it. Their
entries exceed the capacity of the server that hosts all old shards. `replace-server` then names an
empty server with the same disk size. With --control no file is written after `add-server`.

Expected: the old server is `removed` within 30 s.
"""

import errno
import itertools
import os
import shutil
import time

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer

SERVER_COUNT = 3
ADDED_COUNT = 2


def fill_file_system(directory, file_numbers):
    """Writes files of decreasing sizes, each size until ENOSPC. Returns the usage."""
    for size_bytes in (256 << 10, 8 << 10, 100):
        try:
            while True:
                (directory / f"file-{next(file_numbers)}").write_bytes(os.urandom(size_bytes))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
    run_epochfs("flush", directory)
    for _ in range(3):  # statfs returns a cached value, and refreshes it.
        time.sleep(1)
        usage = shutil.disk_usage(directory)
    print(
        f"ENOSPC at {usage.used / 2**20:.1f} of {usage.total / 2**20:.1f} MiB, with "
        f"{len(os.listdir(directory))} files"
    )
    return usage


def check_replacement():
    options = [
        "--servers",
        SERVER_COUNT,
        "--shards",
        SERVER_COUNT,
        "--spare-servers",
        ADDED_COUNT,
        "--mounts=1",
        "--edges=0",
    ]
    with start_cluster(*options, "--rtt=1ms", "-o", "disk_cache=0") as cluster:
        for name in cluster.list_nodes("mount") + cluster.list_nodes("server"):
            cluster.stop_node(name)
            shutil.rmtree(cluster.directory / "data" / name)
        for name in cluster.list_nodes("server"):
            command_line = cluster.command_lines[name]
            command_line[command_line.index("--disk-limit") + 1] = "120MiB"
            cluster.start_node(name)
        cluster.wait_until_healthy()
        cluster.start_node("mount-0")
        file_numbers = itertools.count()
        fill_file_system(cluster.get_mount_path(0), file_numbers)

        spares = [
            cluster.command_lines[f"server-{SERVER_COUNT + index}"] for index in range(ADDED_COUNT)
        ]
        cluster.run_admin("add-server", *(line[line.index("--listen") + 1] for line in spares[:1]))
        print(cluster.run_admin("status", "--wait", "100s", timeout=120).stdout)
        time.sleep(8)
        if not IS_CONTROL:
            fill_file_system(cluster.get_mount_path(0), file_numbers)
        shards = cluster.get_admin_status()["shards"][:SERVER_COUNT]
        server_id = min(set.intersection(*(set(shard["servers"]) for shard in shards)))
        print(cluster.get_admin_status()["servers"][server_id])
        cluster.run_admin("replace-server", server_id, spares[1][spares[1].index("--listen") + 1])
        print(cluster.run_admin("status", "--wait", "30s", check=False).stdout)
        server = cluster.get_admin_status()["servers"][server_id]
        for name in cluster.list_nodes("server"):
            print(name, cluster.read_log(name), sep="\n")
        return Outcome(server["state"] == "removed", f"expected the state 'removed'; got {server}")


run_reproducer(check_replacement)
