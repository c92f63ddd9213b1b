"""An `umount` before the restart of `unmount-hook` succeeds without a save beside a bind mount.

Trigger: the daemon's main thread, which restarts the hook, is stopped for 3 s. Meanwhile the hook
is killed, and a process stores to a shared mapping through a bind mount. The daemon is killed as
soon as `umount` has returned.
With --remount, `remount,ro` and `remount,rw` without the package's helper replace the kill of the
hook. With --read-only, the mount starts with `ro`. With --busy, `remount,ro` fails because the
file is already mapped, and the thread stays stopped.
With --slow-save, the server and the edges are paused for 6 s.
Expected: the store survives, and `umount` outlasts that pause.
Control: the hook stays.
"""

import ctypes
import errno
import mmap
import os
import signal
import sys
import time

from support.cluster import start_cluster
from support.files import LIBC, MS_RDONLY, PAGE_BYTES, read_file, remount_path, write_file
from support.processes import list_child_ids, read_kernel_stack, require_within, run_command
from support.runner import IS_CONTROL, run_reproducer

PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207
STOP_SECONDS = 3


def stop_thread(thread_id, stopped_path):
    """The exit of this process resumes the thread."""
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        assert LIBC.ptrace(ctypes.c_long(request), thread_id, None, None) == 0
    os.waitpid(thread_id, 0)
    stopped_path.touch()
    time.sleep(600 if "--busy" in sys.argv else STOP_SECONDS)


def resume_nodes(cluster, names, resumed_path):
    time.sleep(2 * STOP_SECONDS)
    resumed_path.touch()
    for name in names:
        cluster.send_signal(name, signal.SIGCONT)


def is_save_awaited(cluster, bind_path):
    names = [*cluster.list_nodes("server"), *cluster.list_nodes("edge")]
    resumed_path = cluster.work_directory / "resumed"
    for name in names:
        cluster.send_signal(name, signal.SIGSTOP)
    cluster.start_caller(resume_nodes, cluster, names, resumed_path)
    os.mkdir(bind_path / "directory/unsaved")
    require_within(lambda: LIBC.umount2(bytes(cluster.get_mount_path(0)), 0) == 0)
    return resumed_path.exists()


def run_case():
    options = ["-o", "ro"] if "--read-only" in sys.argv else []
    lease_option = "--lease=60s" if "--slow-save" in sys.argv else "--lease=4s"
    with start_cluster("--servers=1", "--shards=1", lease_option, *options) as cluster:
        mount_path, bind_path = cluster.get_mount_path(0), cluster.work_directory / "bind"
        daemon_id = cluster.pids["mount-0"]
        if options:
            assert remount_path(cluster.get_mount_path(1), 0) == 0
        write_file(cluster.get_path(1, "file"), bytes(PAGE_BYTES))
        if options:
            assert remount_path(mount_path, 0) == 0
        if "--slow-save" in sys.argv:
            os.makedirs(mount_path / "directory/saved")
            cluster.flush_mount(0)
        bind_path.mkdir()
        run_command("mount", "--bind", mount_path, bind_path)
        stopped_path = cluster.work_directory / "stopped"
        require_within(lambda: "poll" in (read_kernel_stack(daemon_id) or ""))
        cluster.start_caller(stop_thread, daemon_id, stopped_path)
        require_within(stopped_path.exists)

        if "--remount" in sys.argv and not IS_CONTROL:
            assert remount_path(mount_path, MS_RDONLY) == remount_path(mount_path, 0) == 0
        elif {*sys.argv[1:]} <= {"--slow-save"}:
            os.kill(*list_child_ids(daemon_id, "unmount-hook"), signal.SIGKILL)
            time.sleep(STOP_SECONDS / 3)
        if "--slow-save" in sys.argv:
            return True, is_save_awaited(cluster, bind_path)
        mapping = mmap.mmap(os.open(bind_path / "file", os.O_RDWR), 0)
        if "--busy" in sys.argv and not IS_CONTROL:
            assert remount_path(mount_path, MS_RDONLY) == errno.EBUSY
        mapping[0] = 1
        require_within(lambda: LIBC.umount2(bytes(mount_path), 0) == 0)
        cluster.kill_node("mount-0")
        return 1, read_file(cluster.get_path(1, "file"))[0]


run_reproducer(run_case)
