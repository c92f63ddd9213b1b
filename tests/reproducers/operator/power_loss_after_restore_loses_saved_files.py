"""A power loss soon after a restore destroys the file system, and the files saved since then.

Trigger: the operator copies the backup with `cp -a`, applies the plan and starts the servers. A
mount saves a file. All servers lose power before the kernel has written the copies back, which
takes 30 s.

Expected: after the restart, a mount reads the file of the backup and the new one.
Control: the operator runs `sync --file-system` after the copy.
"""

import fcntl
import os
import signal
import struct

from support.cluster import start_cluster
from support.disks import mount_new_image
from support.processes import require_within, run_command
from support.runner import IS_CONTROL, run_reproducer

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def drop_unsynced_data(image_path, path):
    descriptor = os.open(path, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)
    require_within(lambda: run_command("umount", path, check=False).returncode == 0, 20, "umount")
    run_command("mount", "-o", "loop", image_path, path)


def run_case():
    with start_cluster("--servers=3", "--shards=1", "--edges=0", "--mounts=1") as cluster:
        names = cluster.list_nodes("server")
        (cluster.get_mount_path(0) / "old").write_text("old ")
        cluster.stop_nodes()
        for name in names:
            path, backup_path = cluster.get_data_path(name), cluster.work_directory / name
            path.rename(backup_path)
            mount_new_image(f"{backup_path}.img", path, "1G")
            run_command("cp", "-a", f"{backup_path}/.", path)
            if IS_CONTROL:
                run_command("sync", "--file-system", path)
        cluster.restore_servers(*names)
        for name in [*names, "mount-0"]:
            cluster.start_node(name)
        (cluster.get_mount_path(0) / "new").write_text("new")

        for name in ["mount-0", *names]:
            cluster.stop_node(name, signal.SIGKILL)
        for name in names:
            drop_unsynced_data(cluster.work_directory / f"{name}.img", cluster.get_data_path(name))
            cluster.start_node(name)
        cluster.start_logged_process("mount-0", *cluster.command_lines["mount-0"])
        path = cluster.get_path(0)
        script = f"until mountpoint -q {path}; do sleep 1; done; cat {path}/old {path}/new"
        output = cluster.run_shell(script, 40)
        print(*cluster.read_log("server-0").splitlines()[-4:], sep="\n")
        return "old new", output


run_reproducer(run_case)
