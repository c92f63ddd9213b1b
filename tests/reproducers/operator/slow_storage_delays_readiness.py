"""A server reports readiness to systemd only after it has opened its storage, which delays logins.

Trigger: opening a file of the store blocks, because it is a FIFO.
Expected: `READY=1` arrives, without `STATUS=serving`.
Control: the store is intact, and both arrive.
"""

import contextlib
import os
import socket

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--edges=0", "--mounts=1") as cluster:
        cluster.stop_node("server-0")
        if not IS_CONTROL:
            path = next(cluster.get_data_path("server-0").rglob("CURRENT"))
            path.unlink()
            os.mkfifo(path)
        notifications = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        notifications.settimeout(10)
        os.environ["NOTIFY_SOCKET"] = str(cluster.work_directory / "notify")
        notifications.bind(os.environ["NOTIFY_SOCKET"])
        cluster.start_node("server-0")
        lines = []
        with contextlib.suppress(TimeoutError):
            while "STATUS=serving" not in lines:
                lines += notifications.recv(256).decode().splitlines()
        return (True, IS_CONTROL), ("READY=1" in lines, "STATUS=serving" in lines)


run_reproducer(run_case)
