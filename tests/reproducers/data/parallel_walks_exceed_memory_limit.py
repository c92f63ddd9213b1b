"""Parallel `du` runs over files with large extended attributes exceed memory_limit.


Trigger: 64 directories hold 80 files each, with one attribute of 60,000 bytes per file. A mount
with memory_limit=64MiB and no writer runs one `du` per directory at once. The control uses
attributes of 100 bytes.

Expected: the peak resident size of that daemon is at most 64 MiB.
"""

import os
import signal
import subprocess

from support.cluster import start_cluster
from support.files import KIB
from support.processes import read_status_field
from support.runner import IS_CONTROL, Outcome, run_reproducer

DIRECTORY_COUNT = 64
FILES_PER_DIRECTORY = 80
MEMORY_LIMIT_MIB = 64


def run_case():
    with start_cluster(
        "--servers=1", "--rtt=4ms", "-o", f"memory_limit={MEMORY_LIMIT_MIB}MiB", "-o", "busy_poll=0"
    ) as cluster:
        names = [f"directory-{index}" for index in range(DIRECTORY_COUNT)]
        for name in names:
            os.mkdir(cluster.get_path(0, name))
            for index in range(FILES_PER_DIRECTORY):
                path = cluster.get_path(0, f"{name}/file-{index}")
                os.mknod(path)
                os.setxattr(path, "user.content", os.urandom(100 if IS_CONTROL else 60_000))
        cluster.stop_node("mount-0", signal.SIGTERM)
        processes = [
            subprocess.Popen(
                ["timeout", "20", "du", "-s", cluster.get_path(1, name)], stdout=subprocess.DEVNULL
            )
            for name in names
        ]
        for process in processes:
            process.wait(40)
        resident_kib = read_status_field(cluster.pids["mount-1"], "VmHWM")
    return Outcome(
        resident_kib <= MEMORY_LIMIT_MIB * KIB,
        f"expected resident_mib <= {MEMORY_LIMIT_MIB}; got resident_mib={resident_kib // KIB}",
    )


run_reproducer(run_case)
