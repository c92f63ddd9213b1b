"""Before Linux 6.16, umount(2) of a mount with sync=ignore loses a mapped store.

Trigger: a program maps a file, closes it, stores to the mapping and unmaps it. The mount is then
unmounted with umount(2). The daemon is paused meanwhile, as on a busy machine.
Expected: another mount reads the store, like every other change that precedes an unmount.
With --bind, the last mount is a bind mount. With --no-loop, the daemons get no loop device.
With --lazy, `umount -l` precedes the store, so the end of the mapping completes the unmount.
With --control, the mount has the default sync mode.
"""

import ctypes
import mmap
import os
import signal
import sys
import threading

from support.cluster import start_cluster
from support.files import LIBC, read_file, write_file
from support.processes import is_process_running, require_within, run_command
from support.runner import IS_CONTROL, run_reproducer

MNT_DETACH = 2


def run_case():
    options = ["--servers=1", "--shards=1", "--edges=0", "--rtt=1ms"]
    if "--no-loop" in sys.argv:
        run_command("mount", "--bind", "/dev/null", "/dev/loop-control")
    with start_cluster(*options, "-o", f"sync={'auto' if IS_CONTROL else 'ignore'}") as cluster:
        write_file(cluster.get_path(0, "table"), b"old")
        mount_path = cluster.get_path(0)
        if "--bind" in sys.argv:
            mount_path = str(cluster.work_directory / "bind")
            os.mkdir(mount_path)
            run_command("mount", "--bind", cluster.get_path(0), mount_path)
            assert LIBC.umount2(cluster.get_path(0).encode(), 0) == 0
        descriptor = os.open(f"{mount_path}/table", os.O_RDWR)
        LIBC.mmap.restype = ctypes.c_void_p
        protection = mmap.PROT_READ | mmap.PROT_WRITE
        address = LIBC.mmap(None, 3, protection, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
        os.close(descriptor)
        assert "--lazy" not in sys.argv or LIBC.umount2(mount_path.encode(), MNT_DETACH) == 0
        ctypes.memmove(address, b"new", 3)
        cluster.send_signal("mount-0", signal.SIGSTOP)
        threading.Timer(2, cluster.send_signal, ("mount-0", signal.SIGCONT)).start()
        assert LIBC.munmap(ctypes.c_void_p(address), 3) == 0
        assert "--lazy" in sys.argv or LIBC.umount2(mount_path.encode(), 0) == 0
        content = read_file(cluster.get_path(1, "table"))
        require_within(lambda: not is_process_running(cluster.pids["mount-0"]), 30, "the exit")
        return b"new", content


run_reproducer(run_case)
