"""Mapped stores are lost on a healthy mount, because a descriptor from before `recover` is open.

Trigger: an expiry discards the chmod of an unrelated file. After `epochfs recover`, a process opens
and maps its file again, but keeps its old read-write descriptor. It stores to the mapping, and does
so again 30 s later.
Expected: another mount reads the second store, and msync saves a third one.
Control: the process closes its old descriptor.
"""

import mmap
import os
import time

from support.cluster import start_cluster
from support.files import PAGE_BYTES, get_outcome, read_file, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--lease=2s") as cluster:
        path, remote_path = cluster.get_path(0, "file"), cluster.get_path(1, "file")
        write_file(path, bytes(PAGE_BYTES))
        write_file(cluster.get_path(0, "script"), b"")
        old_descriptor = os.open(path, os.O_RDWR)
        cluster.partition_nodes("mount-0")
        os.chmod(cluster.get_path(0, "script"), 0o755)
        time.sleep(6)
        cluster.heal_partitions()
        require_within(lambda: get_outcome(os.fsync, old_descriptor) == "EIO")
        cluster.run_mount_command("recover", 0)

        mapping = mmap.mmap(os.open(path, os.O_RDWR), PAGE_BYTES)
        if IS_CONTROL:
            get_outcome(os.close, old_descriptor)
        mapping[0:1] = b"1"
        mapping.flush()
        time.sleep(30)
        mapping[1:2] = b"2"
        results = [read_file(remote_path)[:2]]
        mapping[2:3] = b"3"
        results += [get_outcome(mapping.flush), read_file(remote_path)[:3]]
        results.append(get_outcome(write_file, cluster.get_path(0, "other"), b"data"))
        return [b"12", "ok", b"123", "ok"], results


run_reproducer(run_case)
