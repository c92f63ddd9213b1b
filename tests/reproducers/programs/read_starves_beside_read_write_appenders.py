"""A plain read of a log never returns while two mounts append to it with mode "a+".

Trigger: no fault, default settings. On each of two mounts, one process appends a line to one log
every 20 ms through O_RDWR | O_APPEND. A third process on the first mount reads it through O_RDONLY.
Expected: the read returns within 30 s, which is 750 round trips.
Control: the appenders use O_WRONLY.
"""

import os
import time

from support.cluster import start_cluster
from support.files import MIB, write_file
from support.runner import IS_CONTROL, run_reproducer

INITIAL_BYTES = 8 * MIB


def append_lines(path):
    descriptor = os.open(path, (os.O_WRONLY if IS_CONTROL else os.O_RDWR) | os.O_APPEND)
    while True:
        os.write(descriptor, b"one line of the log\n")
        time.sleep(0.02)


def read_log(path):
    assert len(os.read(os.open(path, os.O_RDONLY), MIB)) == MIB


def run_case():
    with start_cluster("--servers=1") as cluster:
        write_file(cluster.get_path(0, "log"), b"." * INITIAL_BYTES)
        for mount_index in (int(IS_CONTROL), 1):
            cluster.start_caller(append_lines, cluster.get_path(mount_index, "log"))
        time.sleep(1)
        caller_id = cluster.start_caller(read_log, cluster.get_path(0, "log"))
        exit_code = cluster.wait_for_caller(caller_id, 30)
        return 0, "a blocked read" if exit_code is None else exit_code


run_reproducer(run_case)
