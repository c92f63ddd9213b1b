"""A lookup just after the exit of a killed `linkat` misses the link, although that is applied.

Trigger: the call links a descriptor, waits for its save during a short cut, and is killed. Its
parent reaps it and looks the name up at once.
Expected: the name exists, as it does on the other mount after the cut.
Control: the lookup follows the cut.
"""

import os
import signal

from support.cluster import start_cluster
from support.files import LIBC, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

AT_FDCWD = -100
AT_EMPTY_PATH = 0x1000
ROUND_COUNT = 6


def link_descriptor(parent_path):
    descriptor = os.open(f"{parent_path}/file", os.O_RDONLY)
    return LIBC.linkat(descriptor, b"", AT_FDCWD, f"{parent_path}/link".encode(), AT_EMPTY_PATH)


def has_link_after_kill(cluster, name):
    parent_path = cluster.get_path(0, name)
    link_path = f"{parent_path}/link"
    os.mkdir(parent_path)
    write_file(f"{parent_path}/file", b"data")
    assert not os.access(link_path, os.F_OK)
    cluster.partition_nodes("site-0")
    caller_id = cluster.start_caller(link_descriptor, parent_path)
    require_within(lambda: cluster.get_status(0)["blocked_operation_count"], 30, "the call")
    cluster.caller_ids.remove(caller_id)
    os.kill(caller_id, signal.SIGKILL)
    os.waitpid(caller_id, 0)
    has_link = os.access(link_path, os.F_OK)
    cluster.heal_partitions()
    cluster.flush_mount(0)
    if IS_CONTROL:
        has_link = os.access(link_path, os.F_OK)
    assert os.access(cluster.get_path(1, f"{name}/link"), os.F_OK)
    return has_link


def run_case():
    with start_cluster(
        "--servers=1", "--sites=2", "--edges=0", "--rtt=2ms", "--lease=60s", "-o", "busy_poll=0"
    ) as cluster:
        link_count = sum(has_link_after_kill(cluster, str(index)) for index in range(ROUND_COUNT))
        return f"link_count={ROUND_COUNT}", f"link_count={link_count}"


run_reproducer(run_case)
