"""A running mount with nothing uncommitted never resumes after a cut while two edges are down.


Trigger: a mount flushes. Its office is cut off for longer than the lease, and two of the three
edges stop during the cut, as when the rack with the router and the edges loses power. The link
returns, and the two edges do not.

Expected: the mount, which has lost nothing, opens a new session, and a read and a write return
within 40 s. With --control the same edges stop 3 s before the cut.
"""

import signal
import subprocess
import time

from support.cluster import start_cluster
from support.processes import wait_until
from support.runner import IS_CONTROL, run_reproducer


def kill_two_edges(cluster):
    for name in ("edge-0", "edge-1"):
        cluster.send_signal(name, signal.SIGKILL)


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--lease=3s", "-o", "busy_poll=0") as cluster:
        path = cluster.get_mount_path(0) / "file"
        path.write_text("committed")
        cluster.flush_mount(0)
        if IS_CONTROL:
            kill_two_edges(cluster)
            time.sleep(3)
        cluster.partition_nodes("site-0")
        if not IS_CONTROL:
            kill_two_edges(cluster)
        time.sleep(8)
        cluster.heal_partitions()

        copier = cluster.start_process("cp", path, f"{path}.copy", stdout=subprocess.DEVNULL)
        wait_until(lambda: copier.poll() is not None, 40)
        expected = "cp succeeds"
        return (
            expected,
            expected if copier.poll() == 0 else f"cp has exit status {copier.poll()} after 40 s",
        )


run_reproducer(run_case)
