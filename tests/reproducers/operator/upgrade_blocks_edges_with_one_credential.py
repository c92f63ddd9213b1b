"""After an upgrade, a clean unmount blocks its files if the edges share a credential.

Trigger: the three edges of a 0.3.0 cluster use one credential, which "names a role, not a machine".
The server is upgraded. A 0.3.0 mount writes a file, flushes it and gets SIGTERM. No node fails.
With --kill the mount is killed after `close` instead.

Expected: another mount reads the file within 20 s.
Control: each edge keeps its own credential.
"""

import shutil
import signal
import sys
import time

from support.cluster import start_cluster
from support.processes import EPOCHFS, RELEASED_BINARY
from support.runner import IS_CONTROL, run_reproducer


def get_credential_path(cluster, name):
    return next(word for word in cluster.command_lines[name] if word.endswith(".pem"))


def run_case():
    with start_cluster("--servers=1", "--lease=3s", binary=RELEASED_BINARY) as cluster:
        for name in ("edge-1", "edge-2"):
            if not IS_CONTROL:
                shutil.copy(
                    get_credential_path(cluster, "edge-0"), get_credential_path(cluster, name)
                )
            cluster.restart_node(name)
        cluster.restart_node("server-0", EPOCHFS)
        cluster.wait_until_healthy()
        (cluster.get_mount_path(0) / "build").mkdir()
        (cluster.get_mount_path(0) / "build/file").write_text("saved")
        if "--kill" in sys.argv:
            cluster.kill_node("mount-0")
        else:
            cluster.flush_mount(0)
            cluster.send_signal("mount-0", signal.SIGTERM)
        time.sleep(1)
        content = cluster.run_shell(f"cat {cluster.get_path(1, 'build/file')}", 20)
        print(cluster.run_admin("sessions").stdout)
        return "saved", content


run_reproducer(run_case)
