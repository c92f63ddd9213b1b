"""After `remount,ro`, `umount` succeeds without a save beside a bind mount.

Trigger: `remount,ro` and `remount,rw` without the package's helper. With --busy, a `remount,ro`
that fails because a file is open for writing. A process stores to a shared mapping through a bind
mount. The daemon is killed as soon as `umount` has returned.
Expected: the store survives.
Control: there is no remount.
"""

import errno
import mmap
import os
import sys
import time

from support.cluster import start_cluster
from support.files import LIBC, MS_RDONLY, PAGE_BYTES, read_file, remount_path, write_file
from support.processes import list_child_ids, require_within, run_command, wait_until
from support.runner import IS_CONTROL, run_reproducer


def remove_hook(cluster):
    path, daemon_id = cluster.get_mount_path(0), cluster.pids["mount-0"]
    hook_ids = list_child_ids(daemon_id, "unmount-hook")
    if "--busy" in sys.argv:
        with open(path / "file", "ab"):
            assert remount_path(path, MS_RDONLY) == errno.EBUSY
    else:
        require_within(lambda: remount_path(path, MS_RDONLY) == 0)  # A restart can cause EBUSY.
        time.sleep(1)
        hook_ids += list_child_ids(daemon_id, "unmount-hook")
        assert remount_path(path, 0) == 0

    def is_new_hook_ready():
        new_ids = {*list_child_ids(daemon_id, "unmount-hook")} - {*hook_ids}
        return any(os.listdir(f"/proc/{process_id}/fd") == ["0"] for process_id in new_ids)

    print("is_restarted:", wait_until(is_new_hook_ready, 15))


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--lease=4s") as cluster:
        mount_path, bind_path = cluster.get_mount_path(0), cluster.work_directory / "bind"
        write_file(mount_path / "file", bytes(PAGE_BYTES))
        cluster.flush_mount(0)
        if not IS_CONTROL:
            remove_hook(cluster)
        bind_path.mkdir()
        run_command("mount", "--bind", mount_path, bind_path)
        mapping = mmap.mmap(os.open(bind_path / "file", os.O_RDWR), 0)
        mapping[0] = 1
        # A child process would close the file, which saves.
        require_within(lambda: LIBC.umount2(bytes(mount_path), 0) == 0)
        cluster.kill_node("mount-0")
        return 1, read_file(cluster.get_path(1, "file"))[0]


run_reproducer(run_case)
