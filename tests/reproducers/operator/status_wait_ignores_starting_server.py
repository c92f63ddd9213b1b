"""`admin status --wait` succeeds while a restarted bootstrap server is still opening its storage.

Trigger: a script restarts the servers one at a time. `systemctl restart` returns before the storage
is open, so the script waits with `admin status --wait`, as the changelog says. Server 1 is paused
for 20 s after READY=1, which stands for a long verification of its logs.

Expected: the command returns only once all shards are healthy, so that a save does not wait when
the script stops server 2.
Control: server 1 opens its storage at once.
"""

import os
import signal
import socket
import threading

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer

OPEN_SECONDS = 20


def start_like_systemd(cluster, name):
    """Returns once the node has sent READY=1."""
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as notifications:
        notifications.settimeout(10)
        os.environ["NOTIFY_SOCKET"] = str(cluster.work_directory / "notify")
        notifications.bind(os.environ["NOTIFY_SOCKET"])
        cluster.start_node(name)
        del os.environ["NOTIFY_SOCKET"]
        while b"READY=1" not in notifications.recv(256):
            pass


def run_case():
    with start_cluster("--servers=3", "--shards=1", "--edges=0", "--mounts=1") as cluster:
        cluster.stop_node("server-1")
        start_like_systemd(cluster, "server-1")
        if not IS_CONTROL:
            cluster.send_signal("server-1", signal.SIGSTOP)
            threading.Timer(OPEN_SECONDS, cluster.send_signal, ["server-1", signal.SIGCONT]).start()
        print(cluster.run_admin("status", "--wait=60s").stdout)
        is_healthy = cluster.is_healthy()
        cluster.stop_node("server-2")
        output = cluster.run_shell(f"cp /etc/passwd {cluster.get_path(0)} && echo saved", 8)
        return {"is_healthy": True, "save": "saved"}, {"is_healthy": is_healthy, "save": output}


run_reproducer(run_case)
