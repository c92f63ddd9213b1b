"""An idle reader on another mount makes each small append wait for three WAN round trips.

Trigger: no fault. Another mount keeps a read-only descriptor of a log, as a pager does, and makes
no call. The only writer appends 100 lines, and later one more during a short cut of its office.
Expected: after the first append has recalled the lease, the others are local.
Control: the reader closes its descriptor before the appends.
"""

import os
import time

from support.cluster import start_cluster
from support.runner import IS_CONTROL, make_outcome, run_reproducer

ROUND_TRIP_MS = 40
APPEND_COUNT = 100


def append_line(descriptor):
    start_time = time.monotonic()
    os.write(descriptor, b"line\n")
    return time.monotonic() - start_time >= ROUND_TRIP_MS / 1000


def run_case():
    with start_cluster("--servers=1", "--sites=2", f"--rtt={ROUND_TRIP_MS}ms") as cluster:
        writer = os.open(cluster.get_path(0, "log"), os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        append_line(writer)
        reader = os.open(cluster.get_path(1, "log"), os.O_RDONLY)
        os.read(reader, 100)
        if IS_CONTROL:
            os.close(reader)
        append_line(writer)
        time.sleep(1)
        start_time = time.monotonic()
        slow_count = sum(append_line(writer) for _ in range(APPEND_COUNT))
        seconds = time.monotonic() - start_time
        cluster.partition_nodes("site-0")
        is_blocked = cluster.wait_for_caller(cluster.start_caller(append_line, writer), 5) is None
        cluster.heal_partitions()
        return make_outcome(
            slow_count < APPEND_COUNT / 2 and not is_blocked,
            "local appends",
            f"{slow_count} of {APPEND_COUNT} took a round trip, {seconds=:.2f}, {is_blocked=}",
        )


run_reproducer(run_case)
