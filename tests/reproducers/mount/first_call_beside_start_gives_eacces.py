"""A call of another user than root gives EACCES in the first milliseconds of a mount.

Trigger: a process polls for a file while its file system is mounted. With --relay, the mount has
sync=relay, which is the default before Linux 6.18.
Expected: the first stat that does not fail with ENOENT succeeds.
Control: the process starts after the mount command has returned.
"""

import os
import sys

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, run_reproducer

ROUND_COUNT = 20
NOBODY_ID = 65534


def poll_for_file(path):
    os.setgroups([])
    os.setgid(NOBODY_ID)
    os.setuid(NOBODY_ID)
    while True:
        try:
            os.stat(path)
            return 0
        except FileNotFoundError:
            pass
        except OSError as error:
            return error.errno


def run_case():
    options = ("--servers=1", "--shards=1", "--mounts=1", "--edges=0", "--rtt=1ms")
    sync_mode = "relay" if "--relay" in sys.argv else "auto"
    with start_cluster(*options, "-o", f"sync={sync_mode}") as cluster:
        path = cluster.get_path(0, "file")
        write_file(path, b"")
        error_numbers = []
        for _ in range(ROUND_COUNT):
            cluster.stop_node("mount-0")
            if IS_CONTROL:
                cluster.start_node("mount-0")
            caller_id = cluster.start_caller(poll_for_file, path)
            if not IS_CONTROL:
                cluster.start_node("mount-0")
            error_numbers.append(cluster.wait_for_caller(caller_id, 20))
        return [0] * ROUND_COUNT, error_numbers


run_reproducer(run_case)
