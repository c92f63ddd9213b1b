"""After a killed `linkat` of a descriptor has taken effect, its mount misses it.

Trigger: the call waits for its save during a short cut, and is killed.
Expected: after the cut, both mounts show the same mode, link count, name and time of the parent.
Control: the caller is not killed.
"""

import os
import signal

from support.cluster import start_cluster
from support.files import LIBC, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

AT_FDCWD = -100
AT_EMPTY_PATH = 0x1000


def read_state(parent_path):
    status = os.stat(f"{parent_path}/file")
    return {
        "mode": oct(status.st_mode),
        "link_count": status.st_nlink,
        "parent_time_ns": os.stat(parent_path).st_mtime_ns,
        "has_link": os.path.exists(f"{parent_path}/link"),
    }


def change_file(parent_path):
    descriptor = os.open(f"{parent_path}/file", os.O_RDONLY)
    return LIBC.linkat(descriptor, b"", AT_FDCWD, f"{parent_path}/link".encode(), AT_EMPTY_PATH)


def run_case():
    with start_cluster(
        "--servers=1", "--sites=2", "--edges=0", "--rtt=2ms", "--lease=60s", "-o", "busy_poll=0"
    ) as cluster:
        parent_path = cluster.get_path(0, "parent")
        os.mkdir(parent_path)
        write_file(f"{parent_path}/file", b"data")
        read_state(parent_path)
        cluster.partition_nodes("site-0")
        caller_id = cluster.start_caller(change_file, parent_path)
        require_within(lambda: cluster.get_status(0)["blocked_operation_count"], 30, "the call")
        if not IS_CONTROL:
            os.kill(caller_id, signal.SIGKILL)
            assert cluster.wait_for_caller(caller_id, 30) == -signal.SIGKILL
        cluster.heal_partitions()
        if IS_CONTROL:
            assert cluster.wait_for_caller(caller_id, 60) == 0
        cluster.flush_mount(0)
        actual = read_state(parent_path)
        return read_state(cluster.get_path(1, "parent")), actual


run_reproducer(run_case)
