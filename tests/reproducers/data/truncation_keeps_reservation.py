"""A truncation does not release the preallocated space that it removes.

Trigger: no fault, one mount. A program preallocates 240 MiB, writes 120 MiB, and truncates the file
to that size. The mount no longer has the written blocks in memory, and counts them as unwritten.
With --control the program preallocates only what it writes.

Expected: the file takes 120 MiB, so another of 100 MiB fits into the capacity of 300 MiB.
"""

import os

from support.cluster import start_cluster
from support.files import MIB, get_outcome, write_random_file
from support.runner import IS_CONTROL, run_reproducer

FILE_MIB = 120


def run_case():
    options = ["--servers=1", "--shards=1", "--edges=0", "--rtt=2ms", "--capacity=300MiB"]
    with start_cluster(*options, "-o", "memory_limit=64MiB") as cluster:
        with open(cluster.get_path(0, "first"), "wb", buffering=0) as file:
            os.posix_fallocate(file.fileno(), 0, FILE_MIB * MIB * (1 if IS_CONTROL else 2))
            for _ in range(FILE_MIB):
                file.write(os.urandom(MIB))
            file.truncate()
        allocated_mib = os.stat(cluster.get_path(1, "first")).st_blocks * 512 // MIB
        outcome = get_outcome(write_random_file, cluster.get_path(1, "second"), 100 * MIB)
        return (
            f"allocated_mib={FILE_MIB} second_file=ok",
            f"allocated_mib={allocated_mib} second_file={outcome}",
        )


run_reproducer(run_case)
