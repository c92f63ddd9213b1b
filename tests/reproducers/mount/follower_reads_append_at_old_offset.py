"""A read of a log returns a cached append in place of another mount's record, without a fault.

Trigger: processes of two mounts append through O_RDWR descriptors that got O_APPEND from fcntl, as
after fdopen(descriptor, "a"). Other processes of both mounts follow the log with read.
Expected: each successful read returns what an O_DIRECT read of that range returns afterwards.
Control: the appenders open the log with O_WRONLY.
"""

import contextlib
import fcntl
import os
import random
import time

from support.cluster import start_cluster
from support.files import get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer

DURATION_SECONDS = 10


def append_records(path, is_finished):
    descriptor = os.open(path, os.O_WRONLY if IS_CONTROL else os.O_RDWR)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    while not is_finished():
        get_outcome(os.write, descriptor, os.urandom(random.choice([26, 116, 4096, 5016, 20016])))
        time.sleep(random.random() * 0.02)


def follow_log(path, is_finished):
    descriptor = os.open(path, os.O_RDONLY)
    content = bytearray()
    while not is_finished():
        with contextlib.suppress(OSError):
            content += os.read(descriptor, 1 << 17)
        time.sleep(random.random() * 0.01)
    expected = os.read(os.open(path, os.O_RDONLY | os.O_DIRECT), len(content))
    # Zeros beside an extension are a documented difference.
    return int(any(actual not in (0, value) for actual, value in zip(content, expected)))


def run_case():
    with start_cluster("--servers=1", "--rtt=2ms") as cluster:
        deadline = time.monotonic() + DURATION_SECONDS

        def is_finished():
            return time.monotonic() > deadline

        reader_ids = []
        for name in ("log0", "log1", "log2"):
            write_file(cluster.get_path(0, name), b"")
            for mount_index in (0, 1, 0, 1):
                path = cluster.get_path(mount_index, name)
                cluster.start_caller(append_records, path, is_finished)
                reader_ids.append(cluster.start_caller(follow_log, path, is_finished))
        exit_codes = [cluster.wait_for_caller(pid, DURATION_SECONDS + 30) for pid in reader_ids]
        return "0 wrong readers", f"{len(exit_codes) - exit_codes.count(0)} wrong readers"


run_reproducer(run_case)
