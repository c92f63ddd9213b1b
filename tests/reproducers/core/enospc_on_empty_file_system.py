"""Writers get ENOSPC from an almost empty file system while a reclaim round waits for a dead mount.

Trigger: mount 2 is killed while it holds a small grant. Mount 1 then calls `fallocate` for more
than the capacity, which correctly fails. Meanwhile 64 threads on mount 0 each write 2 MiB to their
own file.
Expected: every write on mount 0 succeeds. --control does not kill mount 2.
"""

import os
import subprocess
import time
import signal

from support.cluster import start_cluster
from support.files import KIB
from support.processes import run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer
from support.space import format_usage, write_concurrently

FILE_COUNT = 64


def run_case():
    with start_cluster(
        "--servers=3", "--mounts=3", "--capacity=1GiB", "-o", "busy_poll=0"
    ) as cluster:
        writer_path, allocator_path, victim_path = (
            cluster.get_mount_path(index) for index in range(3)
        )
        (writer_path / "build").mkdir()
        (victim_path / "build" / "note").write_text("a grant on the shard of the directory")
        run_epochfs("flush", victim_path)
        (allocator_path / "image").touch()
        descriptors = [
            os.open(writer_path / "build" / str(index), os.O_CREAT | os.O_WRONLY)
            for index in range(FILE_COUNT)
        ]
        if not IS_CONTROL:
            cluster.stop_node("mount-2", signal.SIGKILL)
        with subprocess.Popen(
            ["timeout", "60", "fallocate", "-l", "1100M", allocator_path / "image"],
            stderr=subprocess.DEVNULL,
        ):
            time.sleep(0.5)
            outcomes = write_concurrently(
                descriptors, FILE_COUNT, chunk_bytes=128 * KIB, chunk_count=16
            )
        run_epochfs("flush", writer_path)
        return Outcome(
            outcomes == {"success": FILE_COUNT},
            f"expected {FILE_COUNT} successful files; got {outcomes} with "
            f"{format_usage(writer_path)}",
        )


run_reproducer(run_case)
