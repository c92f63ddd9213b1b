"""A read of holes makes a write within a fallocate reservation fail with ENOSPC.


Trigger: a sparse file of 16 MiB has its first 8 MiB allocated. Another mount fills the file system.
A program opens the file with O_RDWR, reads the other 8 MiB, and then writes the allocated range.
The control omits the read.

Expected: all 8 MiB are written. No write has consumed the reservation.
"""

import os

from support.cluster import start_cluster
from support.files import KIB, MIB, allocate_range
from support.runner import IS_CONTROL, Outcome, run_reproducer
from support.space import fill_file_system, list_block_ranges, write_ranges

RANGE_BYTES = 8 * MIB


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--rtt=2ms", "--capacity=32MiB", "-o", "busy_poll=0"
    ) as cluster:
        with open(cluster.get_path(0, "sparse"), "wb") as file:
            file.truncate(2 * RANGE_BYTES)
            allocate_range(file.fileno(), 0, 0, RANGE_BYTES)
        cluster.flush_mount(0)
        fill_file_system(cluster)
        with open(cluster.get_path(0, "sparse"), "r+b") as file:
            if not IS_CONTROL:
                os.pread(file.fileno(), RANGE_BYTES, RANGE_BYTES)
            written_bytes = write_ranges(file.fileno(), list_block_ranges(0, RANGE_BYTES))
    return Outcome(
        written_bytes == RANGE_BYTES,
        f"expected written_kib={RANGE_BYTES // KIB}; got written_kib={written_bytes // KIB}",
    )


run_reproducer(run_case)
