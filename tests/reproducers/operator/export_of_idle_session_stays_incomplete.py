"""`admin export` of an idle mount's session always fails, although all edges answer.

Trigger: an office loses power while one of its mounts has changed nothing. The site is evicted.
Its edges then start again with intact disks.
Expected: the export of that session exits with 0 and reports no epochs.
Control: the mount has written and flushed one file.
"""

import signal
import time

from support.cluster import start_cluster
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=4ms", "--lease=4s") as cluster:
        if IS_CONTROL:
            (cluster.get_mount_path(0) / "file").write_text("content")
            cluster.flush_mount(0)
        list(cluster.get_mount_path(0).iterdir())
        session_option = f"--session={cluster.get_status(0)['session']['session_id']}"
        time.sleep(3)  # A renewal reports the credentials of the edges.
        for name in ["mount-0", *cluster.list_nodes("edge")]:
            cluster.stop_node(name, signal.SIGKILL)
        time.sleep(6)
        require_within(
            lambda: cluster.run_admin("evict", "--site=site-0", check=False).returncode == 0,
            40,
            "the eviction",
            1,
        )
        for name in cluster.list_nodes("edge"):
            cluster.start_node(name)
        time.sleep(3)
        print(cluster.run_admin("sessions").stdout)
        result = cluster.run_admin(
            "export", session_option, "--output", cluster.work_directory / "rescued", check=False
        )
        print(result.stdout + result.stderr)
        return 0, result.returncode


run_reproducer(run_case)
