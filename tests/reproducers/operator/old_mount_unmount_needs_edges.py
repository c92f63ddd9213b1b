"""A flushed 0.3.0 mount that stops together with its edges blocks its files on upgraded servers.

Trigger: the server is upgraded from 0.3.0. A 0.3.0 mount writes a file and flushes it. Its office
then shuts down: the edges and the mount get SIGTERM at the same time.

Expected: another office reads the file within 15 s.
Control: the server restarts with 0.3.0.
"""

import signal
import time

from support.cluster import start_cluster
from support.processes import EPOCHFS, RELEASED_BINARY
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--sites=2", "--lease=3s", binary=RELEASED_BINARY) as cluster:
        cluster.restart_node("server-0", RELEASED_BINARY if IS_CONTROL else EPOCHFS)
        cluster.wait_until_healthy()
        (cluster.get_mount_path(0) / "build").mkdir()
        (cluster.get_mount_path(0) / "build/file").write_text("saved")
        cluster.flush_mount(0)
        for name in ("edge-0", "edge-1", "edge-2", "mount-0"):
            cluster.send_signal(name, signal.SIGTERM)
        time.sleep(1)
        content = cluster.run_shell(f"cat {cluster.get_path(1, 'build/file')}", 15)
        print(cluster.run_admin("sessions").stdout)
        return "saved", content


run_reproducer(run_case)
