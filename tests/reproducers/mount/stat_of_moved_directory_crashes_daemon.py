"""A repeated stat of a moved directory crashes the daemon of an open_requests=off mount.

Trigger: mount 0 moves a directory between two parents. After each move has returned, one thread
calls stat on its new path through a mount with `ro,open_requests=off`. Nothing is concurrent.
Expected: every stat succeeds and the daemon keeps running.
Control: the same steps on a mount with `ro` alone.
"""

import ctypes
import errno
import os
import subprocess

from support.cluster import start_cluster
from support.mounts import add_mount
from support.runner import IS_CONTROL, run_reproducer

MOVE_COUNT = 10


def run_case():
    libc = ctypes.CDLL(None, use_errno=True)
    # Like a C program, the loop reuses one path buffer and one struct stat.
    path_buffer = ctypes.create_string_buffer(4096)
    status_buffer = ctypes.create_string_buffer(256)
    with start_cluster("--servers=1", "--edges=0", "--mounts=1") as cluster:
        reader_path = os.path.join(cluster.directory, "reader")
        daemon = add_mount(cluster, reader_path, "ro" if IS_CONTROL else "ro,open_requests=off")
        os.makedirs(cluster.get_path(0, "a/module"))
        os.mkdir(cluster.get_path(0, "b"))
        os.stat(f"{reader_path}/a/module")
        expected = f"{MOVE_COUNT} successful calls, daemon running"
        source, target = "a/module", "b/module"
        for move_index in range(MOVE_COUNT):
            os.rename(cluster.get_path(0, source), cluster.get_path(0, target))
            path_buffer.value = os.fsencode(f"{reader_path}/{target}")
            if libc.stat(path_buffer, status_buffer) != 0:
                error_name = errno.errorcode[ctypes.get_errno()]
                try:
                    state = f"exit status {daemon.wait(20)}"
                except subprocess.TimeoutExpired:
                    state = "running"
                return expected, f"{error_name} after move {move_index + 1}, daemon {state}"
            source, target = target, source
        return expected, expected


run_reproducer(run_case)
