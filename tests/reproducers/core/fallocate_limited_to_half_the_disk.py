"""`fallocate` of 80% of an empty file system waits 10 s and fails, although the data can be
written.

Trigger: each server has its own 600 MiB disk, which gives a 300 MiB file system. There is no fault.
Expected: `fallocate` of 240 MiB succeeds. --control writes 240 MiB instead.
"""

import errno
import os

from support.cluster import start_cluster
from support.disks import attach_disk
from support.files import MIB, write_random_file
from support.runner import IS_CONTROL, Outcome, run_reproducer
from support.space import format_usage

FILE_BYTES = 240 * MIB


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
        image_path = cluster.get_mount_path(0) / "image"
        try:
            if IS_CONTROL:
                write_random_file(image_path, FILE_BYTES)
            else:
                with open(image_path, "wb") as file:
                    os.posix_fallocate(file.fileno(), 0, FILE_BYTES)
            outcome = "success"
        except OSError as error:
            outcome = errno.errorcode[error.errno]
        return Outcome(
            outcome == "success",
            f"expected success for {FILE_BYTES // MIB} MiB; got {outcome} with "
            f"{format_usage(image_path.parent)}",
        )


run_reproducer(run_case)
