"""After a kill of `unmount-hook`, `umount` succeeds without a save beside a mount namespace.

Trigger: the process `unmount-hook` is killed twice. A process with its own mount namespace stores
to a shared mapping. The daemon is killed as soon as `umount` has returned.
Expected: the store survives.
Control: the process is not killed.
"""

import mmap
import os
import signal
import time

from support.cluster import start_cluster
from support.files import LIBC, PAGE_BYTES, read_file, write_file
from support.processes import list_child_ids, require_within, run_command, wait_until
from support.runner import IS_CONTROL, run_reproducer

CLONE_NEWNS = 0x20000


def store_in_namespace(path, stored_path):
    assert LIBC.unshare(CLONE_NEWNS) == 0
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
    mapping[0] = 1
    stored_path.touch()
    time.sleep(600)


def list_hook_ids(daemon_id):
    return list_child_ids(daemon_id, "unmount-hook")


def kill_hook(cluster):
    def count_restarts():
        return cluster.read_log("mount-0").count("is_restarted=true")

    daemon_id, restart_count = cluster.pids["mount-0"], count_restarts()
    (hook_id,) = list_hook_ids(daemon_id)
    os.kill(hook_id, signal.SIGKILL)
    return wait_until(
        lambda: count_restarts() > restart_count and hook_id not in list_hook_ids(daemon_id), 15
    )


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--lease=4s") as cluster:
        mount_path, stored_path = cluster.get_mount_path(0), cluster.work_directory / "stored"
        write_file(mount_path / "file", bytes(PAGE_BYTES))
        cluster.flush_mount(0)
        if not IS_CONTROL:
            print("is_restarted:", all(kill_hook(cluster) for _ in range(2)))
        cluster.start_caller(store_in_namespace, mount_path / "file", stored_path)
        require_within(stored_path.exists)
        run_command("umount", "--internal-only", "--no-canonicalize", mount_path)
        cluster.kill_node("mount-0")
        return 1, read_file(cluster.get_path(1, "file"))[0]


run_reproducer(run_case)
