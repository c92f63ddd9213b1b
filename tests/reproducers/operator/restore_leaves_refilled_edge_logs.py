"""After the documented restore, the edges keep a mount's epochs, and `admin discard` frees none.

Trigger: a mount has uncommitted epochs during the restore. It sends them to the emptied edges
again before it reaches the servers. The operator remounts, and discards the session.
Expected: the edge stores less than MAX_STORED_BYTES.
Control: the mount is killed before the edge starts.
"""

import os
import re
import shutil
import signal
import urllib.request

from support.cluster import start_cluster
from support.files import KIB, MIB, write_file
from support.processes import require_within, wait_until
from support.runner import IS_CONTROL, make_outcome, run_reproducer

MAX_STORED_BYTES = 64 * KIB
# A leader lists the logs of the edges once a minute.
DISCARD_TIMEOUT_SECONDS = 70


def get_stored_bytes(cluster):
    address = (cluster.get_data_path("edge-0") / "metrics-address").read_text().strip()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = opener.open(f"http://{address}/metrics", timeout=30).read().decode()
    return int(float(re.search(r"^epochfs_edge_stored_bytes\S* (\S+)", text, re.MULTILINE)[1]))


def run_case():
    options = ["--servers=1", "--shards=1", "--edges=1", "--mounts=1", "--rtt=2ms", "--lease=8s"]
    with start_cluster(*options) as cluster:
        backup_path = cluster.work_directory / "backup"
        session_id = str(cluster.get_status(0)["session"]["session_id"])
        cluster.stop_node("server-0")
        shutil.copytree(cluster.get_data_path("server-0"), backup_path)
        cluster.start_node("server-0")
        write_file(cluster.get_path(0, "file"), os.urandom(MIB))

        for name in ("server-0", "edge-0"):
            cluster.stop_node(name)
            shutil.rmtree(cluster.get_data_path(name))
        shutil.copytree(backup_path, cluster.get_data_path("server-0"))
        cluster.restore_servers("server-0")
        if IS_CONTROL:
            cluster.kill_node("mount-0", signal.SIGKILL)
        cluster.start_node("edge-0")
        require_within((cluster.get_data_path("edge-0") / "epochs/current").exists, 60, "the edge")
        if not IS_CONTROL:
            wait_until(lambda: "1 of 1 connected" in cluster.run_mount_command("status", 0).stdout)
        cluster.start_node("server-0")
        if not IS_CONTROL:
            require_within(lambda: "every call fails" in cluster.read_log("mount-0"), 60, "EIO")
        cluster.restart_node("mount-0")

        require_within(
            lambda: session_id not in cluster.run_admin("sessions").stdout, 60, "the session's end"
        )
        result = cluster.run_admin("discard", "--session", session_id, check=False)
        print(result.stdout + result.stderr, end="")
        is_freed = wait_until(
            lambda: get_stored_bytes(cluster) < MAX_STORED_BYTES, DISCARD_TIMEOUT_SECONDS
        )
        return make_outcome(is_freed, "an empty edge", f"{get_stored_bytes(cluster)} stored bytes")


run_reproducer(run_case)
