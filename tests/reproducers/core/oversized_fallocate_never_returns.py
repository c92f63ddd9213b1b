"""An oversized `fallocate` never returns while another mount writes on its shard, and slows that
mount.

Trigger: mount 0 calls `fallocate` for 1,000 GiB on a 1 GiB file system, which must exceed half of
the free space of the disk under TMPDIR. Mount 1 creates small files in a directory that mount 0
made. There is no fault.
Expected: `fallocate` fails within 45 s. --control lets mount 1 stop writing before the `fallocate`.
"""

import itertools
import subprocess
import time

from support.cluster import start_cluster
from support.runner import IS_CONTROL, Outcome, run_reproducer

TIMEOUT_SECONDS = 45


def measure_create_rate(paths, should_continue):
    start_time = time.monotonic()
    file_count = 0
    while should_continue(time.monotonic() - start_time):
        next(paths).write_bytes(b"x" * 100)
        file_count += 1
    return round(file_count / (time.monotonic() - start_time))


def run_case():
    with start_cluster("--servers=3", "--capacity=1GiB", "-o", "busy_poll=0") as cluster:
        (cluster.get_mount_path(0) / "build").mkdir()
        paths = (cluster.get_mount_path(1) / "build" / str(index) for index in itertools.count())
        rates = {"before": measure_create_rate(paths, lambda elapsed: elapsed < 3)}
        allocation = subprocess.Popen(
            ["fallocate", "-l", "1000G", cluster.get_mount_path(0) / "image"]
        )
        try:
            if IS_CONTROL:
                allocation.wait(TIMEOUT_SECONDS)
            else:
                rates["during"] = measure_create_rate(
                    paths, lambda elapsed: elapsed < TIMEOUT_SECONDS and allocation.poll() is None
                )
            exit_status = allocation.poll()
        finally:
            allocation.kill()
            allocation.wait(30)
        rates["after"] = measure_create_rate(paths, lambda elapsed: elapsed < 10)
        return Outcome(
            exit_status == 1,
            f"expected fallocate to fail within {TIMEOUT_SECONDS} s; got "
            f"exit_status={exit_status}, "
            f"and files per second on the other mount were {rates}",
        )


run_reproducer(run_case)
