"""Deleting files frees nothing on a disk that other files have filled.

Trigger: a server with a disk of 600 MiB stores 20,000 files of 3,000 bytes and 150 MiB of large
files. Another file fills the disk. The user deletes all large files. With --control there are 200
small files.

Expected: the disk gets the 150 MiB back within 40 s, and a write of 8 MiB succeeds.
"""

import os
import shutil
import tempfile
import time

from support.cluster import start_cluster
from support.processes import run_command, run_epochfs, run_with_timeout
from support.runner import IS_CONTROL, Outcome, run_reproducer

MIB = 1 << 20


def check_deletion(disk_path):
    options = [
        "--servers=1",
        "--shards=1",
        "--mounts=1",
        "--edges=0",
        "--rtt=1ms",
        "-o",
        "disk_cache=0,close=async",
    ]
    with start_cluster(*options) as cluster:
        mount_path = cluster.get_mount_path(0)

        def print_usage(label):
            data_directory = cluster.directory / "data/server-0"
            data_mib = run_command("du", "-sm", data_directory, check=False).stdout.split()[0]
            usage = shutil.disk_usage(mount_path)
            print(
                f"{label}: df used={usage.used // MIB} of {usage.total // MIB}, disk "
                f"free={shutil.disk_usage(disk_path).free // MIB}, data={data_mib} (MiB)"
            )

        for name in ("sources", "artifacts"):
            (mount_path / name).mkdir()
        for index in range(200 if IS_CONTROL else 20_000):
            (mount_path / f"sources/{index}").write_bytes(os.urandom(3000))
        for index in range(15):
            (mount_path / f"artifacts/{index}").write_bytes(os.urandom(10 * MIB))
        run_epochfs("flush", mount_path)
        time.sleep(4)
        print_usage("written")
        run_command(
            "fallocate",
            "--length",
            shutil.disk_usage(disk_path).free - MIB,
            cluster.work_directory / "filler",
        )
        time.sleep(2)
        print_usage("disk filled")

        shutil.rmtree(mount_path / "artifacts")
        run_epochfs("flush", mount_path)
        deadline = time.monotonic() + int(os.environ.get("WAIT_SECONDS", 40))
        while shutil.disk_usage(disk_path).free < 120 * MIB and time.monotonic() < deadline:
            time.sleep(0.5)
        time.sleep(3)
        print_usage("deleted")
        exit_status, output = run_with_timeout(
            ["dd", "if=/dev/urandom", f"of={mount_path}/new", "bs=1M", "count=8", "status=none"], 40
        )
        return Outcome(
            exit_status == 0,
            f"expected a successful write after the deletion; got exit_status={exit_status} "
            f"{output}",
        )


def check_on_private_disk():
    with tempfile.TemporaryDirectory() as disk_path:
        run_command("mount", "-t", "tmpfs", "-o", "size=600M", "tmpfs", disk_path)
        tempfile.tempdir = disk_path
        try:
            return check_deletion(disk_path)
        finally:
            run_command("umount", "-l", disk_path)


run_reproducer(check_on_private_disk)
