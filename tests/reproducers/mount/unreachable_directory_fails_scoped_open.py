"""openat2 with RESOLVE_BENEATH keeps giving EAGAIN in a directory that has left a subdir mount.

Trigger: no fault and no concurrency. Mount 0 moves the directory out of the subdirectory. A process
then repeats openat2 of "child/../file" relative to its descriptor of that directory.
Expected: ESTALE, which asks for no retry.
Control: the directory is renamed within the subdirectory.
"""

import ctypes
import errno
import os
import struct

from support.cluster import start_cluster
from support.files import LIBC
from support.mounts import add_mount
from support.runner import IS_CONTROL, run_reproducer

SYS_OPENAT2 = 437
RESOLVE_BENEATH = 8
ATTEMPT_COUNT = 500


def open_with_retries(directory_descriptor, path):
    options = struct.pack("QQQ", os.O_RDONLY, 0, RESOLVE_BENEATH)
    options_size = ctypes.c_size_t(len(options))
    for _ in range(ATTEMPT_COUNT):
        descriptor = LIBC.syscall(SYS_OPENAT2, directory_descriptor, path, options, options_size)
        if descriptor >= 0:
            os.close(descriptor)
            return "OK"
    return errno.errorcode[ctypes.get_errno()]


def run_case():
    with start_cluster("--servers=1", "--rtt=2ms") as cluster:
        root = cluster.get_mount_path(0)
        (root / "project/job/child").mkdir(parents=True)
        (root / "project/job/file").touch()
        mount_path = cluster.get_path("project")
        add_mount(cluster, mount_path, "subdir=project")
        descriptor = os.open(f"{mount_path}/job", os.O_DIRECTORY)
        os.rename(root / "project/job", root / ("project/renamed" if IS_CONTROL else "job"))
        return "OK" if IS_CONTROL else "ESTALE", open_with_retries(descriptor, b"child/../file")


run_reproducer(run_case)
