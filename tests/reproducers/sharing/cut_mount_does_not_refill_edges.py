"""A live mount loses a saved file, because it does not refill its edges during a long office cut.

Trigger: a mount saves a file on its three edges, and the office is cut off for longer than the
lease. The operator replaces the edges' disks one at a time, and after each waits until `status`
shows all edges as connected. The link returns. The mount never stops.
With --one-edge-lost no disk is replaced: edge 2 is down during the save and returns during the cut,
and edge 0 fails afterwards. The file is then unreadable while edge 0 stays down.

Expected: another office reads the saved content within 15 s.
Control: the same edge operations take place before the lease has run out.
"""

import os
import shutil
import sys
import time

from support.cluster import start_cluster
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

LEASE_SECONDS = 10
IS_ONE_EDGE_LOST = "--one-edge-lost" in sys.argv


def start_edge(cluster, name):
    cluster.start_node(name)
    require_within(
        lambda: cluster.get_status(0)["edges"]["connected_count"] == 3, 20, "three connected edges"
    )
    time.sleep(0.3 if IS_CONTROL else 2)


def run_case():
    with start_cluster("--servers=1", "--sites=2", f"--lease={LEASE_SECONDS}s") as cluster:
        os.mkdir(cluster.get_path(0, "build"))
        with open(cluster.get_path(0, "build/file"), "wb", buffering=0) as output_file:
            output_file.write(b"old")
            cluster.flush_mount(0)
            if IS_ONE_EDGE_LOST:
                cluster.stop_node("edge-2")
            cluster.partition_nodes("site-0")
            os.pwrite(output_file.fileno(), b"saved", 0)
            os.fsync(output_file.fileno())
        if not IS_CONTROL:
            time.sleep(LEASE_SECONDS)
        if IS_ONE_EDGE_LOST:
            start_edge(cluster, "edge-2")
            cluster.kill_node("edge-0")
        else:
            for name in ("edge-0", "edge-1", "edge-2"):
                cluster.stop_node(name)
                shutil.rmtree(cluster.get_data_path(name))
                start_edge(cluster, name)
        time.sleep(LEASE_SECONDS * (1.5 if IS_CONTROL else 0.5))
        print(cluster.run_mount_command("status", 0).stdout)
        cluster.heal_partitions()
        return "saved", cluster.run_shell(f"cat {cluster.get_path(1, 'build/file')}", 15)


run_reproducer(run_case)
