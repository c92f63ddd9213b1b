"""A cut office blocks a file that it has only read, through a descriptor that is still open.

Trigger: a process opens another office's file with O_RDWR, reads one byte, and keeps it open, as
an idle SQLite connection does. It maps nothing. After 40 idle seconds, its office is cut off.

Expected: another office reads the file once the cut session has expired.
With --control the descriptor is closed after the read.
"""

import os
import time

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--sites=2", "--lease=3s") as cluster:
        for name in ("file", "other"):
            write_file(cluster.get_path(1, name), b"data")
        cluster.restart_node("mount-1")
        # After a run of changes without a conflict, the mount takes the directory for private.
        for _ in range(70):
            write_file(cluster.get_path(0, "other"), b"data")
        descriptor = os.open(cluster.get_path(0, "file"), os.O_RDWR)
        os.read(descriptor, 1)
        if IS_CONTROL:
            os.close(descriptor)
        time.sleep(40)
        cluster.partition_nodes("site-0")
        return "data", cluster.run_shell(f"exec cat {cluster.get_path(1, 'file')}", 20)


run_reproducer(run_case)
