"""A plain read of a log fails with EIO while two mounts append to it. No fault is injected.

Trigger: processes of two mounts append through O_RDWR descriptors that got O_APPEND from fcntl, as
after fdopen(descriptor, "a"). Other processes of both mounts follow the log with read.
Expected: no read fails.
Control: the appenders open the log with O_WRONLY.
"""

import errno
import fcntl
import os
import random
import time

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, run_reproducer

DURATION_SECONDS = 40


def append_records(path, is_finished):
    descriptor = os.open(path, os.O_WRONLY if IS_CONTROL else os.O_RDWR)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    while not is_finished():
        os.write(descriptor, b"x" * random.choice([26, 116, 4096, 5016, 20016]))
        time.sleep(random.random() * 0.02)


def follow_log(path, is_finished, stop_path):
    descriptor = os.open(path, os.O_RDONLY)
    while not is_finished():
        try:
            os.read(descriptor, 1 << 17)
        except OSError as error:
            stop_path.touch()
            return error.errno
        time.sleep(random.random() * 0.01)
    return 0


def run_case():
    with start_cluster("--servers=1", "--rtt=2ms") as cluster:
        stop_path = cluster.work_directory / "stop"
        deadline = time.monotonic() + DURATION_SECONDS

        def is_finished():
            return time.monotonic() > deadline or stop_path.exists()

        reader_ids = []
        for name in ("log0", "log1", "log2"):
            write_file(cluster.get_path(0, name), b"")
            for mount_index in (0, 1, 0, 1):
                path = cluster.get_path(mount_index, name)
                cluster.start_caller(append_records, path, is_finished)
                reader_ids.append(cluster.start_caller(follow_log, path, is_finished, stop_path))
        exit_codes = [cluster.wait_for_caller(pid, DURATION_SECONDS + 30) for pid in reader_ids]
        return [], [errno.errorcode.get(code, code) for code in exit_codes if code != 0]


run_reproducer(run_case)
