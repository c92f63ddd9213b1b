"""An enlarged disk adds no capacity.

Trigger: a server's disk grows from 200 MiB to 2 GiB, and it is restarted with `--disk-limit 1GiB`.
With --control the disk has 2 GiB from the start.

Expected: a capacity of 512 MiB, so that a write of 150 MiB succeeds.
"""

import tempfile

from support.cluster import start_cluster
from support.processes import run_command, run_with_timeout
from support.runner import IS_CONTROL, Outcome, run_reproducer


def check_capacity(disk_path):
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--edges=0", "--rtt=1ms", "-o", "disk_cache=0"
    ) as cluster:
        run_command("mount", "-o", "remount,size=2G", disk_path)
        command_line = cluster.command_lines["server-0"]
        command_line[command_line.index("--disk-limit") + 1] = "1GiB"
        cluster.restart_node("server-0")
        cluster.wait_until_healthy()
        print(f"capacity={cluster.get_admin_status()['servers'][0]['capacity_bytes'] >> 20} MiB")
        path = cluster.get_mount_path(0) / "file"
        exit_status, output = run_with_timeout(
            ["dd", "if=/dev/urandom", f"of={path}", "bs=1M", "count=150", "status=none"], 60
        )
        return Outcome(
            exit_status == 0, f"expected a successful write; got exit_status={exit_status} {output}"
        )


def check_on_private_disk():
    with tempfile.TemporaryDirectory() as disk_path:
        run_command(
            "mount",
            "-t",
            "tmpfs",
            "-o",
            "size=2G" if IS_CONTROL else "size=200M",
            "tmpfs",
            disk_path,
        )
        tempfile.tempdir = disk_path
        try:
            return check_capacity(disk_path)
        finally:
            run_command("umount", "-l", disk_path)


run_reproducer(check_on_private_disk)
