"""A killed daemon never exits if it is the last process of its mount namespace.

Trigger: the daemon runs in its own mount namespace, as in a container. Its children and
then the daemon get SIGKILL, so its exit unmounts the file system. With --watchdog-last, the stopped
watchdog is killed after the daemon instead. With --control, a descriptor keeps the namespace.

Expected: all processes of the container exit.
"""

import os
import signal
import sys
from pathlib import Path

from support.cluster import start_cluster
from support.processes import is_process_running, require_within, run_command, wait_until
from support.runner import IS_CONTROL, run_reproducer


def list_child_ids(process_id):
    children_path = Path(f"/proc/{process_id}/task/{process_id}/children")
    return list(map(int, children_path.read_text().split()))


def find_child_id(parent_id, name):
    for child_id in list_child_ids(parent_id):
        if Path(f"/proc/{child_id}/comm").read_text().strip() == name:
            return child_id
    return None


def find_connection_id(process_id, mount_path):
    for line in Path(f"/proc/{process_id}/mountinfo").read_text().splitlines():
        if line.split()[4] == mount_path:
            major, minor = map(int, line.split()[2].split(":"))
            return major << 20 | minor
    return None


def open_abort_file(cluster, connection_id):
    path = cluster.work_directory / "connections"
    path.mkdir()
    run_command("mount", "-t", "fusectl", "fusectl", path)
    return os.open(path / str(connection_id) / "abort", os.O_WRONLY)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--edges=0", "--mounts=1") as cluster:
        cluster.stop_node("mount-0")
        mount_path = cluster.get_path(0)
        command = ["unshare", "--mount", *cluster.command_lines["mount-0"]]
        daemon_id = cluster.start_logged_process("mount-0", *command).pid
        require_within(lambda: find_connection_id(daemon_id, mount_path), 60)
        abort_descriptor = open_abort_file(cluster, find_connection_id(daemon_id, mount_path))
        cluster.cleanups.callback(os.write, abort_descriptor, b"1")
        Path(f"/proc/{daemon_id}/root{mount_path}/file").write_text("saved")
        require_within(lambda: find_child_id(daemon_id, "fuse-watchdog"), 60)
        require_within(lambda: find_child_id(daemon_id, "unmount-hook"), 60)
        if IS_CONTROL:
            os.open(f"/proc/{daemon_id}/ns/mnt", os.O_RDONLY)

        process_ids = [*list_child_ids(daemon_id), daemon_id]
        if "--watchdog-last" in sys.argv:
            watchdog_id = find_child_id(daemon_id, "fuse-watchdog")
            os.kill(watchdog_id, signal.SIGSTOP)
            require_within(
                lambda: "State:\tT" in Path(f"/proc/{watchdog_id}/status").read_text(), 60
            )
            process_ids.sort(key=lambda process_id: process_id == watchdog_id)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
            if not wait_until(lambda pid=process_id: not is_process_running(pid), 20):
                return "all processes exit", f"pid={process_id} of {process_ids} still runs"
        return "all processes exit", "all processes exit"


run_reproducer(run_case)
