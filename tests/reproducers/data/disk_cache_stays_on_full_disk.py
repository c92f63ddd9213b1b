"""A mount's disk cache does not shrink when other files fill its disk, unless it caches new data.


Trigger: the state directory is on a tmpfs of 200 MiB, with about 100 MiB cached. Another file fills
the tmpfs while the mount is idle. In the control the mount keeps writing small files.

Expected: the cache is smaller within 30 s. The script needs root.
"""

import contextlib
import glob
import os
import signal
import subprocess
import time

from support.cluster import start_cluster
from support.files import KIB, MIB, write_file
from support.runner import IS_CONTROL, Outcome, run_reproducer

TIMEOUT_SECONDS = 30


def measure_cache_bytes(state_directory):
    total_bytes = 0
    for path in glob.glob(os.path.join(state_directory, "disk-cache", "*")):
        with contextlib.suppress(FileNotFoundError):
            total_bytes += os.path.getsize(path)
    return total_bytes


def run_case():
    with start_cluster(
        "--servers=1", "--rtt=2ms", "--mounts=1", "-o", "disk_cache=128MiB", "-o", "busy_poll=0"
    ) as cluster:
        state_directory = os.path.join(cluster.directory, "data", "mount-0")
        cluster.stop_node("mount-0", signal.SIGTERM)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=200M,mode=700", "tmpfs", state_directory],
            check=True,
            timeout=30,
        )
        cluster.start_nodes()
        for index in range(25):
            write_file(cluster.get_path(0, f"large-{index}"), os.urandom(4 * MIB))
        cluster.flush_mount(0)
        time.sleep(2)
        initial_bytes = measure_cache_bytes(state_directory)
        with contextlib.suppress(OSError):
            write_file(os.path.join(state_directory, "other-file"), bytes(200 * MIB))
        for index in range(TIMEOUT_SECONDS):
            if IS_CONTROL:
                write_file(cluster.get_path(0, f"small-{index}"), os.urandom(8 * KIB))
                cluster.flush_mount(0)
            time.sleep(1)
            cache_bytes = measure_cache_bytes(state_directory)
            if cache_bytes < initial_bytes:
                break
        free_bytes = os.statvfs(state_directory).f_bavail * os.statvfs(state_directory).f_frsize
    return Outcome(
        cache_bytes < initial_bytes,
        f"expected cache_bytes < {initial_bytes} within {TIMEOUT_SECONDS} s; "
        f"got cache_bytes={cache_bytes} with free_bytes={free_bytes}",
    )


run_reproducer(run_case)
