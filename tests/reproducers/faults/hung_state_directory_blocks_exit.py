"""A daemon does not exit after an unmount while the disk of its state directory hangs.

Trigger: writes to the file system of the state directory block (fsfreeze).
Expected: the daemon exits once everything is committed.
With --control, the disk is not frozen.
"""

from support.cluster import start_cluster
from support.disks import freeze_disk, move_node_to_own_disk
from support.files import write_file
from support.processes import is_process_running, run_command, wait_until
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=2ms", "-o", "busy_poll=0") as cluster:
        state_directory = move_node_to_own_disk(cluster, "mount-0")
        write_file(cluster.get_path(0, "file"), b"data")
        daemon_id = cluster.get_status(0)["daemon_pid"]
        if not IS_CONTROL:
            freeze_disk(cluster, state_directory)
        run_command("umount", cluster.get_mount_path(0))
        has_exited = wait_until(lambda: not is_process_running(daemon_id), 10)
        return "has_exited=True", f"has_exited={has_exited}"


run_reproducer(run_case)
