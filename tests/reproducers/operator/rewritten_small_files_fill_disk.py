"""Rewriting small files fills a server's disk with one compaction, and all writes hang.

Trigger: a server has a disk of 400 MiB to itself. One process writes 48,000 files of 3,000 bytes,
which is 74% of the capacity, and rewrites them twice. No fault is injected. With --control the same
data is in files of 60,000 bytes.

Expected: every write succeeds, and then `rm -r`, `epochfs flush` and a new write succeed.
"""

import os
import shutil
import sys
import tempfile

from support.cluster import start_cluster
from support.processes import EPOCHFS, run_command, run_with_timeout
from support.runner import IS_CONTROL, Outcome, run_reproducer

DISK_MIB = int(os.environ.get("DISK_MIB", 400))
WRITER = """
import os, sys
directory, file_count, size_bytes = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
for index in range(3 * file_count):
    with open(f"{directory}/{index % file_count}", "wb", buffering=0) as file:
        file.write(os.urandom(size_bytes))
"""


def check_rewrites(disk_path):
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
        (mount_path / "tree").mkdir()
        size_bytes = 60_000 if IS_CONTROL else 3000
        steps = {
            "rewrite": (
                [
                    sys.executable,
                    "-c",
                    WRITER,
                    mount_path / "tree",
                    DISK_MIB * 360_000 // size_bytes,
                    size_bytes,
                ],
                DISK_MIB / 2,
            ),
            "remove": (["rm", "-r", mount_path / "tree"], 45),
            "flush": ([EPOCHFS, "flush", mount_path], 20),
            "write": (
                [
                    "dd",
                    "if=/dev/urandom",
                    f"of={mount_path}/new",
                    "bs=1M",
                    "count=1",
                    "conv=fsync",
                    "status=none",
                ],
                20,
            ),
        }
        exit_statuses = {}
        for name, (arguments, timeout) in steps.items():
            exit_statuses[name], output = run_with_timeout(arguments, timeout)
            print(
                f"{name}: exit_status={exit_statuses[name]} "
                f"disk_free_mib={shutil.disk_usage(disk_path).free >> 20} {output[-150:]}"
            )
        print(cluster.read_log("server-0")[-400:])
        return Outcome(
            set(exit_statuses.values()) == {0},
            f"expected exit status 0 from each step; got {exit_statuses} (None is a timeout)",
        )


def check_on_private_disk():
    with tempfile.TemporaryDirectory() as disk_path:
        run_command("mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}M", "tmpfs", disk_path)
        tempfile.tempdir = disk_path
        try:
            return check_rewrites(disk_path)
        finally:
            run_command("umount", "-l", disk_path)


run_reproducer(check_on_private_disk)
