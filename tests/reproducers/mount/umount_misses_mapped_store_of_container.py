"""`umount` succeeds without saving a store to a mapping in another mount namespace.

Trigger: a process with its own mount namespace stores to a shared mapping, and keeps it. The host
runs `umount` without the package's helper, and the daemon is killed as soon as that has returned.
Expected: the store survives, as it does with the helper.
Control: `epochfs flush` precedes the umount, as in the helper.
"""

import mmap
import os
import time

from support.cluster import start_cluster
from support.files import LIBC, PAGE_BYTES, read_file, write_file
from support.processes import require_within, run_command
from support.runner import IS_CONTROL, run_reproducer

CLONE_NEWNS = 0x20000


def store_in_namespace(path, stored_path):
    assert LIBC.unshare(CLONE_NEWNS) == 0
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
    mapping[0] = 1
    stored_path.touch()
    time.sleep(600)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--lease=4s") as cluster:
        mount_path, stored_path = cluster.get_mount_path(0), cluster.work_directory / "stored"
        write_file(mount_path / "file", bytes(PAGE_BYTES))
        cluster.flush_mount(0)
        cluster.start_caller(store_in_namespace, mount_path / "file", stored_path)
        require_within(stored_path.exists)
        if IS_CONTROL:
            cluster.flush_mount(0)
        run_command("umount", "--internal-only", "--no-canonicalize", mount_path)
        cluster.kill_node("mount-0")
        return 1, read_file(cluster.get_path(1, "file"))[0]


run_reproducer(run_case)
