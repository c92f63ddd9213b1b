"""A cut office blocks another office's open descriptor of a file that it deleted long before.

Trigger: mount 0 has a file open. Mount 1 changes and deletes it, and then keeps working in its own
directory. After 40 s, which exceeds the promised 30 s, the office of mount 1 is cut off.
Expected: mount 0 reads its descriptor. With --control, mount 1 only changes the file.
"""

import os
import time

from support.cluster import start_cluster
from support.files import write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

DELAY_SECONDS = 40


def run_case():
    options = ["--servers=1", "--shards=1", "--sites=2", "--edges=1", "--rtt=4ms", "--lease=3s"]
    with start_cluster(*options, "-o", "busy_poll=0") as cluster:
        os.mkdir(cluster.get_path(1, "build"))
        os.mkdir(cluster.get_path(0, "tools"))
        write_file(cluster.get_path(0, "tools/library"), b"data")
        reader = os.open(cluster.get_path(0, "tools/library"), os.O_RDONLY)
        # A run of changes makes the directory and the file edge-backed.
        for index in range(70):
            write_file(cluster.get_path(1, f"tools/{index}"), b"")
            os.chmod(cluster.get_path(1, "tools/library"), 0o644)
        if not IS_CONTROL:
            os.unlink(cluster.get_path(1, "tools/library"))
        for index in range(DELAY_SECONDS):
            write_file(cluster.get_path(1, f"build/{index}"), b"")
            time.sleep(1)
        cluster.partition_nodes("site-1")
        require_within(lambda: "waits for the edges" in cluster.read_log("server-0"), 60, "expiry")
        caller_id = cluster.start_caller(lambda: os.pread(reader, 100, 0) != b"data")
        if (exit_code := cluster.wait_for_caller(caller_id, 10)) is None:
            cluster.heal_partitions()
            print(f"after the end of the cut: exit_code={cluster.wait_for_caller(caller_id, 30)}")
        return 0, exit_code


run_reproducer(run_case)
