"""An fstat of an open, named file fails with ESTALE. No fault is injected.

Trigger: the daemon may not trace a process that has dropped root after opening a log. Another mount
closes an ancestor of the log with one chmod, and appends to it. Each round uses a new directory.
Expected: every fstat succeeds, because a descriptor needs no search permission.
Control: the chmod keeps the search permission.
"""

import mmap
import os
import time

from support.cluster import start_cluster
from support.files import get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

ROUND_COUNT = 20


def repeat_fstat(path, is_finished):
    descriptor = os.open(path, os.O_RDONLY)
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    while not is_finished[0]:
        if (outcome := get_outcome(os.fstat, descriptor)) != "ok":
            print(f"fstat of path={path} failed with {outcome}")
            return 1
        time.sleep(0.001)


def repeat_append(path, is_finished):
    while not is_finished[0]:
        write_file(path, b"record\n", "ab")


def run_case():
    with start_cluster("--servers=1", "--rtt=10ms") as cluster:
        cluster.stop_node("mount-0")
        cluster.command_lines["mount-0"][:0] = ["setpriv", "--bounding-set=-sys_ptrace"]
        cluster.start_node("mount-0")
        failure_count = 0
        for index in range(ROUND_COUNT):
            name, is_finished = f"{index}/logs/log", mmap.mmap(-1, 1)
            os.makedirs(cluster.get_path(1, f"{index}/logs"))
            write_file(cluster.get_path(1, name), b"")
            reader_id = cluster.start_caller(repeat_fstat, cluster.get_path(0, name), is_finished)
            writer_id = cluster.start_caller(repeat_append, cluster.get_path(1, name), is_finished)
            time.sleep(0.4)
            os.chmod(cluster.get_path(1, str(index)), 0o711 if IS_CONTROL else 0o700)
            time.sleep(0.2)
            is_finished[0] = 1
            assert cluster.wait_for_caller(writer_id, 30) == 0
            failure_count += cluster.wait_for_caller(reader_id, 30)
        return "failure_count=0", f"failure_count={failure_count}"


run_reproducer(run_case)
