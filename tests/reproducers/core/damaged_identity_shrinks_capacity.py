"""Damage to identity.toml on one of three servers permanently shrinks the whole file system.

Trigger: each server has its own 600 MiB disk, and the file system is 70% full. server-1 restarts
with one flipped bit in identity.toml.
Expected: the size that `df` reports is unchanged, and a 16 MiB write succeeds. --control restarts
the server without the flipped bit.
"""

import errno
import shutil
import time
import signal

from support.cluster import start_cluster
from support.disks import attach_disk
from support.files import MIB, write_random_file
from support.processes import run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer
from support.space import format_usage


def run_case():
    with start_cluster(
        "--servers=3", "--shards=3", "--edges=0", "-o", "disk_cache=0", "-o", "busy_poll=0"
    ) as cluster:
        for server_id in range(3):
            attach_disk(cluster, f"server-{server_id}", 600 * MIB)
        mount_path = cluster.get_mount_path(0)
        write_random_file(mount_path / "archive", 210 * MIB)
        run_epochfs("flush", mount_path)
        expected_size_bytes = shutil.disk_usage(mount_path).total
        cluster.stop_node("server-1", signal.SIGKILL)
        if not IS_CONTROL:
            identity_path = cluster.get_data_path("server-1") / "identity.toml"
            content = bytearray(identity_path.read_bytes())
            content[len(content) // 2] ^= 1
            identity_path.write_bytes(content)
        cluster.start_node("server-1")
        time.sleep(8)
        cluster.wait_until_healthy()
        try:
            write_random_file(cluster.get_mount_path(1) / "output", 16 * MIB)
            outcome = "success"
        except OSError as error:
            outcome = errno.errorcode[error.errno]
        is_size_kept = shutil.disk_usage(mount_path).total >= 0.95 * expected_size_bytes
        return Outcome(
            is_size_kept and outcome == "success",
            f"expected size={expected_size_bytes // MIB} MiB and write=success; "
            f"got {format_usage(mount_path)} and write={outcome}",
        )


run_reproducer(run_case)
