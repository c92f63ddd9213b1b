"""A killed daemon never exits if it is the last process of its mount namespace.

Trigger: the daemon runs in its own mount namespace, as in a container. It is stopped. Its children
and then the daemon get SIGKILL, so its exit unmounts the file system. With --watchdog-last, the
watchdog is killed last instead. With --control, a descriptor keeps the namespace.

Expected: all processes of the container exit.
"""

import contextlib
import os
import signal
import sys
from pathlib import Path

from support.cluster import start_cluster
from support.processes import (
    is_process_running,
    list_child_ids,
    require_within,
    run_command,
    wait_until,
)
from support.runner import IS_CONTROL, run_reproducer


def stop_process(process_id):
    os.kill(process_id, signal.SIGSTOP)
    require_within(lambda: "State:\tT" in Path(f"/proc/{process_id}/status").read_text(), 60)


def list_namespace_users(namespace_name):
    process_ids = []
    for path in Path("/proc").glob("[0-9]*/task/*/ns/mnt"):
        with contextlib.suppress(OSError):
            if os.readlink(path) == namespace_name:
                process_ids.append(int(path.parts[2]))
    return set(process_ids)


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
        # The daemon would restart a killed unmount hook, whose exit waits for a stopped daemon.
        command = ["unshare", "--mount", "setpriv", "--bounding-set=-sys_pacct"]
        command += cluster.command_lines["mount-0"]
        daemon_id = cluster.start_logged_process("mount-0", *command).pid
        require_within(lambda: find_connection_id(daemon_id, mount_path), 60)
        abort_descriptor = open_abort_file(cluster, find_connection_id(daemon_id, mount_path))
        cluster.cleanups.callback(os.write, abort_descriptor, b"1")
        Path(f"/proc/{daemon_id}/root{mount_path}/file").write_text("saved")
        require_within(lambda: cluster.read_log("mount-0").count('mounted "') == 2, 60)
        (watchdog_id,) = list_child_ids(daemon_id, "fuse-watchdog")
        namespace_name = os.readlink(f"/proc/{daemon_id}/ns/mnt")
        if IS_CONTROL:
            os.open(f"/proc/{daemon_id}/ns/mnt", os.O_RDONLY)

        last_id = watchdog_id if "--watchdog-last" in sys.argv else daemon_id
        stop_process(daemon_id)
        stop_process(watchdog_id)  # It would abort the connection.
        process_ids = [*list_child_ids(daemon_id), daemon_id]
        for process_id in {*process_ids} - {last_id}:
            os.kill(process_id, signal.SIGKILL)
        require_within(lambda: list_namespace_users(namespace_name) == {last_id}, 20)
        if last_id != daemon_id:
            require_within(lambda: not is_process_running(daemon_id), 20)
        os.kill(last_id, signal.SIGKILL)
        wait_until(lambda: not any(map(is_process_running, process_ids)), 20)
        return "running: []", f"running: {list(filter(is_process_running, process_ids))}"


run_reproducer(run_case)
