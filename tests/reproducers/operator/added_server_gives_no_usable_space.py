"""After `add-server` on a full cluster, `df` grows but every create gets ENOSPC.

Trigger: a file system of 3 equal servers is full, and the operator adds a fourth. With --control
two are added. SERVER_COUNT=5 selects the documented deployment.

Expected: after `admin status --wait`, new files fill at least 80% of the size that `df` reports,
and at least half of the added space.
"""

import errno
import itertools
import os
import shutil
import time

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer

SERVER_COUNT = int(os.environ.get("SERVER_COUNT", 3))
ADDED_COUNT = int(os.environ.get("ADDED_COUNT", 2 if IS_CONTROL else 1))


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


def check_growth():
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
        before = fill_file_system(cluster.get_mount_path(0), file_numbers)

        spares = [
            cluster.command_lines[f"server-{SERVER_COUNT + index}"] for index in range(ADDED_COUNT)
        ]
        cluster.run_admin("add-server", *(line[line.index("--listen") + 1] for line in spares))
        print(cluster.run_admin("status", "--wait", "100s", timeout=120).stdout)
        time.sleep(int(os.environ.get("WAIT_SECONDS", 8)))
        after = fill_file_system(cluster.get_mount_path(0), file_numbers)
        added_bytes, written_bytes = after.total - before.total, after.used - before.used
        is_correct = after.used >= 0.8 * after.total and written_bytes >= added_bytes / 2
        return Outcome(
            is_correct,
            f"df grew by {added_bytes} bytes; ENOSPC after {written_bytes} more bytes, at "
            f"{after.used / after.total:.0%}",
        )


run_reproducer(check_growth)
