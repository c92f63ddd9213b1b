"""A cut office blocks an open log that it changed long ago, because other files were contended.

Trigger: a mount appends to another office's log, and keeps it open with O_WRONLY. For 40 s it
then competes with a second mount for six unrelated files, and its office is cut off. The sweep of
unused leases skips each step at which any mutation of the session waits for a lease.

Expected: another office reads the log once the cut session has expired.
With --control the second mount does not compete.
"""

import os
import time

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, run_reproducer


def rewrite_file(path):
    while True:
        write_file(path, b"data")
        time.sleep(0.002)


def run_case():
    with start_cluster("--servers=1", "--sites=2", "--mounts=3", "--lease=3s") as cluster:
        for name in ("logs", "shared"):
            os.mkdir(cluster.get_path(1, name))
        write_file(cluster.get_path(1, "logs/log"), b"")
        cluster.restart_node("mount-1")
        descriptor = os.open(cluster.get_path(0, "logs/log"), os.O_WRONLY | os.O_APPEND)
        for _ in range(70):
            os.write(descriptor, b"x")
        for mount_index in (0,) if IS_CONTROL else (0, 2):
            for index in range(6):
                cluster.start_caller(rewrite_file, cluster.get_path(mount_index, f"shared/{index}"))
        time.sleep(40)
        cluster.partition_nodes("site-0")
        return "70", cluster.run_shell(f"cat {cluster.get_path(1, 'logs/log')} | wc -c", 20)


run_reproducer(run_case)
