"""Concurrent writers on one mount get ENOSPC from a file system that is less than three quarters
full.

Trigger: a 1 GiB file system with 20 shards has 450 MiB in use. 160 threads each write 2 MiB to
their own file, which would make it 75% full. There is no fault.
Expected: every write succeeds. --control writes the same files with 8 threads.
"""

import os

from support.cluster import start_cluster
from support.files import MIB
from support.processes import run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer
from support.space import format_usage, write_concurrently

FILE_COUNT = 160


def run_case():
    with start_cluster(
        "--servers=3", "--shards=20", "--mounts=1", "--capacity=1GiB", "-o", "busy_poll=0"
    ) as cluster:
        mount_path = cluster.get_mount_path(0)
        with open(mount_path / "existing_data", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, 450 * MIB)
        run_epochfs("flush", mount_path)
        descriptors = [
            os.open(mount_path / f"output{index}", os.O_CREAT | os.O_WRONLY)
            for index in range(FILE_COUNT)
        ]
        outcomes = write_concurrently(
            descriptors, 8 if IS_CONTROL else FILE_COUNT, chunk_bytes=MIB, chunk_count=2
        )
        run_epochfs("flush", mount_path)
        return Outcome(
            outcomes == {"success": FILE_COUNT},
            f"expected {FILE_COUNT} successful files; got {outcomes} with "
            f"{format_usage(mount_path)}",
        )


run_reproducer(run_case)
