"""The shutdown unit never flushes a mount that was started under nohup, and waits without end.

Trigger: `nohup mount DIRECTORY`, as in a provisioning script, and a mkdir. Then stop-mounts runs,
which is the ExecStop of epochfs-mounts.service. The mount is busy, so systemd cannot unmount it.
Expected: stop-mounts returns within 15 s, after the daemon has flushed and exited.
Control: the same mount command without nohup.
"""

import os
import shutil

from harness import REPOSITORY
from support.cluster import start_cluster
from support.fstab import install_mount_helpers, register_background_mount
from support.processes import is_process_running, run_command, run_with_timeout
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "-o", "busy_poll=0") as cluster:
        mount_path = install_mount_helpers(cluster, ",busy_poll=0")
        program_directory = cluster.work_directory / "package/libexec/epochfs"
        program_directory.mkdir(parents=True)
        program_path = shutil.copy(REPOSITORY / "packaging/stop-mounts", program_directory)
        prefix = ["env", "--default-signal=HUP"] if IS_CONTROL else ["nohup"]
        run_command(*prefix, "mount", mount_path)
        register_background_mount(cluster, mount_path)
        os.open(mount_path, os.O_PATH)
        os.mkdir(mount_path / "directory")
        exit_status, output = run_with_timeout([program_path, mount_path], 15)
        print(output)
        is_running = is_process_running(cluster.pids["mount-background"])
        return (
            {"exit_status": 0, "is_daemon_running": False},
            {"exit_status": exit_status, "is_daemon_running": is_running},
        )


run_reproducer(run_case)
