"""Small writes into a mount's own large file each wait for the servers.

Trigger: no fault. A mount with disk_cache=3GiB writes and flushes 2.4 GiB, and then overwrites
8 bytes in each block.
Expected: fewer than 200 of those writes take a round trip of 40 ms.
With --control the cache has the default 8 GiB.
"""

import os
import time

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, make_outcome, run_reproducer

BLOCK_COUNT = 40_000
MOUNT_OPTION = "disk_cache=8GiB" if IS_CONTROL else "disk_cache=3GiB"
BLOCK = b"0123456789abcde\n" * 4096
ROUND_TRIP_SECONDS = 0.04
MAX_SLOW_COUNT = 200


def count_slow_writes(mount_path):
    """Returns the number of slow writes, and of all writes up to the limit."""
    with open(f"{mount_path}/image", "wb", buffering=0) as file:
        for _ in range(BLOCK_COUNT):
            file.write(BLOCK)
        run_epochfs("flush", mount_path)
        slow_count = write_count = 0
        while write_count < BLOCK_COUNT and slow_count < MAX_SLOW_COUNT:
            start_time = time.monotonic()
            os.pwrite(file.fileno(), b"patched!", write_count * len(BLOCK))
            slow_count += time.monotonic() - start_time >= ROUND_TRIP_SECONDS
            write_count += 1
    return slow_count, write_count


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "-o", MOUNT_OPTION) as cluster:
        slow_count, write_count = count_slow_writes(cluster.get_path(0))
    return make_outcome(
        slow_count < MAX_SLOW_COUNT,
        f"under {MAX_SLOW_COUNT} slow writes",
        f"{slow_count} among the first {write_count}",
    )


run_reproducer(run_case)
