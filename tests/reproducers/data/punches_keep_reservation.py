"""Beyond 64 holes, a punch no longer releases the preallocated space that it removes.

Trigger: no fault. A file of 60 MiB is preallocated, and 192 punches remove 48 MiB of it. With
--control 48 larger punches remove as much.

Expected: the file takes 12 MiB, so another of 40 MiB fits into the capacity of 64 MiB.
"""

import os

from support.cluster import start_cluster
from support.files import FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, KIB, MIB
from support.files import allocate_range, get_outcome, write_random_file
from support.runner import IS_CONTROL, run_reproducer

KEPT_BYTES = (256 if IS_CONTROL else 64) * KIB


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=2ms", "--capacity=64MiB") as cluster:
        with open(cluster.get_path(0, "first"), "wb") as file:
            os.posix_fallocate(file.fileno(), 0, 60 * MIB)
            mode = FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
            for offset in range(0, 60 * MIB, 5 * KEPT_BYTES):
                allocate_range(file.fileno(), mode, offset, 4 * KEPT_BYTES)
        return "ok", get_outcome(write_random_file, cluster.get_path(0, "second"), 40 * MIB)


run_reproducer(run_case)
