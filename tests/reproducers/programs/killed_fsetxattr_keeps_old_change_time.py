"""After a killed `fsetxattr` has taken effect, its mount keeps the old change time.

Trigger: a process calls fstat and then fsetxattr on a read-only descriptor. The latter waits for
its save during a short cut, and is killed.
Expected: after the cut, both mounts show the same change time.
Control: the caller is not killed.
"""

import os
import signal
import time

from support.cluster import start_cluster
from support.files import write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer


def set_attribute(path):
    descriptor = os.open(path, os.O_RDONLY)
    os.fstat(descriptor)
    os.setxattr(descriptor, "user.key", b"new")


def run_case():
    with start_cluster(
        "--servers=1", "--sites=2", "--edges=0", "--rtt=2ms", "--lease=60s", "-o", "busy_poll=0"
    ) as cluster:
        path, remote_path = (cluster.get_path(index, "file") for index in (0, 1))
        write_file(path, b"data")
        os.setxattr(path, "user.key", b"old")
        cluster.flush_mount(0)
        cluster.partition_nodes("site-0")
        caller_id = cluster.start_caller(set_attribute, path)
        require_within(lambda: cluster.get_status(0)["blocked_operation_count"], 30, "the call")
        if not IS_CONTROL:
            os.kill(caller_id, signal.SIGKILL)
            assert cluster.wait_for_caller(caller_id, 30) == -signal.SIGKILL
        cluster.heal_partitions()
        if IS_CONTROL:
            assert cluster.wait_for_caller(caller_id, 60) == 0
        cluster.flush_mount(0)
        time.sleep(0.5)
        local_time_ns = os.stat(path).st_ctime_ns
        assert os.getxattr(remote_path, "user.key") == b"new"
        return os.stat(remote_path).st_ctime_ns, local_time_ns


run_reproducer(run_case)
