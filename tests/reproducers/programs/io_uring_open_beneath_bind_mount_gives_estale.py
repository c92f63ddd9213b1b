"""Beneath a bind mount, io_uring opens no file in a working directory that another mount has moved.

Trigger: no fault and no race. The directory project is bind-mounted onto itself. A process works in
project/old/work, which another mount moves to project/new. The process then opens "input" through
io_uring, three times.
Expected: each open succeeds, because its path has no "..".
Control: there is no bind mount.
"""

import errno
import os
import time

from support.cluster import start_cluster
from support.files import write_file
from support.io_uring import Ring
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer

AT_FDCWD = -100
IORING_OP_OPENAT = 18
OPEN_COUNT = 3


def open_input(ring):
    path = bytearray(b"input\0")
    ring.submit_request(IORING_OP_OPENAT, AT_FDCWD, path)
    result = ring.wait_for_result()
    return "ok" if result >= 0 else errno.errorcode[-result]


def run_case():
    with start_cluster("--servers=1") as cluster:
        project, remote_project = cluster.get_path(0, "project"), cluster.get_path(1, "project")
        os.makedirs(f"{project}/old/work")
        os.mkdir(f"{project}/new")
        write_file(f"{project}/old/work/input", b"data")
        if not IS_CONTROL:
            run_command("mount", "--bind", project, project)
        os.chdir(f"{project}/old/work")
        os.rename(f"{remote_project}/old/work", f"{remote_project}/new/work")
        time.sleep(3)
        ring = Ring(1)
        return ["ok"] * OPEN_COUNT, [open_input(ring) for _ in range(OPEN_COUNT)]


run_reproducer(run_case)
