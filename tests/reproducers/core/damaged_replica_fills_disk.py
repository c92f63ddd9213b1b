"""One flipped bit on one of three servers makes every write fail with ENOSPC.

Trigger: each server has its own 600 MiB disk, and the file system is 85% full. One bit of a blob
file of server-1 is flipped. `fsck` reads it, so the server retires the replica and copies the
shard.
Expected: a 2 MiB write succeeds within 40 s of the repair, and no attempt fails before it.
--control flips no bit.
"""

import errno
import time

from support.cluster import start_cluster
from support.disks import attach_disk
from support.files import MIB, write_random_file
from support.processes import run_epochfs, wait_until
from support.runner import IS_CONTROL, Outcome, run_reproducer
from support.space import format_usage


def flip_bit(path):
    content = bytearray(path.read_bytes())
    offset = len(content) // 2
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(bytes([content[offset] ^ 1]))


def run_case():
    with start_cluster(
        "--servers=3",
        "--shards=3",
        "--mounts=1",
        "--edges=0",
        "-o",
        "disk_cache=0",
        "-o",
        "busy_poll=0",
    ) as cluster:
        for server_id in range(3):
            attach_disk(cluster, f"server-{server_id}", 600 * MIB)
        mount_path = cluster.get_mount_path(0)
        write_random_file(mount_path / "archive", 255 * MIB)
        run_epochfs("flush", mount_path)
        if not IS_CONTROL:
            blob_paths = cluster.get_data_path("server-1").glob("shard-*/current/store/*.blob")
            flip_bit(max(blob_paths, key=lambda path: path.stat().st_size))
        run_epochfs("fsck", mount_path, check=False)
        time.sleep(3)
        is_healthy = wait_until(cluster.is_healthy, 40)
        failure_count = 0
        deadline = time.monotonic() + 40
        while time.monotonic() < deadline:
            try:
                write_random_file(mount_path / "output", 2 * MIB)
                break
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
                failure_count += 1
                time.sleep(2)
        return Outcome(
            is_healthy and failure_count == 0,
            f"expected healthy replicas and no ENOSPC; got is_healthy={is_healthy} "
            f"enospc_count={failure_count} with {format_usage(mount_path)}",
        )


run_reproducer(run_case)
