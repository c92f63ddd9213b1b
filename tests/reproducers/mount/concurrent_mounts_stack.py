"""Two concurrent `mount` commands for one mount point both succeed.

Trigger: both have their own state directory, and wait for a paused server after their checks.
Expected: one mounts, and the other fails with "is already mounted".
Control: the second command starts after the first has mounted.
"""

import os
import signal

from support.cluster import start_cluster
from support.files import list_mount_points
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer


def start_daemon(cluster, name):
    state_path = cluster.work_directory / name
    command_line = [
        word.replace(str(cluster.get_data_path("mount-0")), str(state_path))
        for word in cluster.command_lines["mount-0"]
    ]
    process = cluster.start_logged_process(name, *command_line)
    # The network threads start after the last check of the mount point.
    require_within(lambda: process.poll() or len(os.listdir(f"/proc/{process.pid}/task")) > 2)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--mounts=1", "--edges=0") as cluster:

        def count_logs(text):
            return sum(text in cluster.read_log(name) for name in ("first", "second"))

        cluster.stop_node("mount-0")
        if not IS_CONTROL:
            cluster.send_signal("server-0", signal.SIGSTOP)
        start_daemon(cluster, "first")
        if IS_CONTROL:
            require_within(lambda: list_mount_points(cluster.get_mount_path(0)))
        start_daemon(cluster, "second")
        cluster.send_signal("server-0", signal.SIGCONT)
        require_within(lambda: count_logs('mounted "') + count_logs("is already mounted") == 2)
        mount_count = len(list_mount_points(cluster.get_mount_path(0)))
        return (1, 1), (mount_count, count_logs("is already mounted"))


run_reproducer(run_case)
