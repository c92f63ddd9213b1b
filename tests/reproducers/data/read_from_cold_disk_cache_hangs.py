"""A plain read hangs if its block is in the disk cache, but not in the page cache of that disk.

Trigger: a mount has files in its disk cache. It is mounted again with a cold page cache, as after a
reboot, and one process reads those files. No fault is injected. With --control the files of the
disk cache stay in the page cache.

Expected: each read returns within 10 s.
"""

import os

from support.cluster import start_cluster
from support.disks import move_node_to_own_disk
from support.files import KIB, write_file
from support.processes import EPOCHFS, run_with_timeout
from support.runner import IS_CONTROL, run_reproducer

FILE_COUNT = 200
FILE_BYTES = 300 * KIB
ROUND_COUNT = 10
TIMEOUT_SECONDS = 10


def evict_cached_pages(directory):
    for path in directory.glob("*.data"):
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def check_reads():
    with start_cluster("--servers=1", "--shards=1", "--mounts=1", "--edges=0") as cluster:
        # The race needs a page cache, and is the more likely the faster the disk is.
        move_node_to_own_disk(cluster, "mount-0")
        paths = [cluster.get_path(0, str(index)) for index in range(FILE_COUNT)]
        for path in paths:
            write_file(path, os.urandom(FILE_BYTES))
        for round_index in range(ROUND_COUNT):
            cluster.stop_node("mount-0")
            if not IS_CONTROL:
                evict_cached_pages(cluster.get_data_path("mount-0") / "disk-cache")
            cluster.start_node("mount-0")
            exit_status, _ = run_with_timeout(["cksum", *sorted(paths)], TIMEOUT_SECONDS)
            if exit_status != 0:
                print(run_with_timeout([EPOCHFS, "status", cluster.get_mount_path(0)], 5)[1])
                return "all reads return", f"exit_status={exit_status} in round {round_index}"
        return "all reads return", "all reads return"


run_reproducer(check_reads)
