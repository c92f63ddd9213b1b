"""fallocate charges a range again that is already reserved, and fails with ENOSPC.

Trigger: no fault. One mount preallocates 48 MiB of a capacity of 64 MiB, and writes the first half.
Another mount resumes the work, and preallocates the second half again. With --control the first
mount does that, which has the written blocks in memory.

Expected: the second fallocate needs no space, and the file takes 48 MiB.
"""

import os

from support.cluster import start_cluster
from support.files import MIB, get_outcome
from support.runner import IS_CONTROL, run_reproducer

HALF_BYTES = 24 * MIB


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=2ms", "--capacity=64MiB") as cluster:
        with open(cluster.get_path(0, "file"), "wb") as file:
            os.posix_fallocate(file.fileno(), 0, 2 * HALF_BYTES)
            file.write(os.urandom(HALF_BYTES))
        with open(cluster.get_path(0 if IS_CONTROL else 1, "file"), "ab") as file:
            outcome = get_outcome(os.posix_fallocate, file.fileno(), HALF_BYTES, HALF_BYTES)
            allocated_mib = os.fstat(file.fileno()).st_blocks * 512 // MIB
        return "ok allocated_mib=48", f"{outcome} allocated_mib={allocated_mib}"


run_reproducer(run_case)
