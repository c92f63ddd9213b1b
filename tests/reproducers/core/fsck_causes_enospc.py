"""After a finished `fsck`, the space of a deleted file cannot be reused, and writes fail with
ENOSPC.

Trigger: each server has its own 600 MiB disk. A file that takes 79% of the file system is deleted
and written again just after `epochfs fsck` has returned. There is no fault.
Expected: the second write succeeds. --control omits `fsck`.
"""

import errno

from support.cluster import start_cluster
from support.disks import attach_disk
from support.files import MIB, write_random_file
from support.processes import run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer
from support.space import format_usage

FILE_BYTES = 236 * MIB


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
        write_random_file(mount_path / "archive", FILE_BYTES)
        run_epochfs("flush", mount_path)
        if not IS_CONTROL:
            run_epochfs("fsck", mount_path)
        (mount_path / "archive").unlink()
        try:
            write_random_file(mount_path / "archive", FILE_BYTES)
            outcome = "success"
        except OSError as error:
            outcome = errno.errorcode[error.errno]
        written_bytes = (mount_path / "archive").stat().st_size
        return Outcome(
            outcome == "success",
            f"expected a successful write of {FILE_BYTES // MIB} MiB; got {outcome} after "
            f"{written_bytes // MIB} MiB with {format_usage(mount_path)}",
        )


run_reproducer(run_case)
