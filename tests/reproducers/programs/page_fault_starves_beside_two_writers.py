"""One load from a mapped log never returns while its own mount and another mount keep appending.

Trigger: no fault, default settings. On each of two mounts, one process appends a line to one log
every 20 ms. A third process on the first mount maps it through O_RDWR, and loads its first byte.
Expected: the load returns within 30 s, which is 750 round trips.
Control: the first appender runs on the second mount too.
"""

import mmap
import os
import time

from support.cluster import start_cluster
from support.files import MIB, write_file
from support.runner import IS_CONTROL, run_reproducer

INITIAL_BYTES = 8 * MIB


def append_lines(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(descriptor, b"one line of the log\n")
        time.sleep(0.02)


def load_first_byte(path):
    assert mmap.mmap(os.open(path, os.O_RDWR), INITIAL_BYTES)[:1] == b"."


def run_case():
    with start_cluster("--servers=1") as cluster:
        write_file(cluster.get_path(0, "log"), b"." * INITIAL_BYTES)
        for mount_index in (int(IS_CONTROL), 1):
            cluster.start_caller(append_lines, cluster.get_path(mount_index, "log"))
        time.sleep(1)
        caller_id = cluster.start_caller(load_first_byte, cluster.get_path(0, "log"))
        exit_code = cluster.wait_for_caller(caller_id, 30)
        return 0, "a blocked load" if exit_code is None else exit_code


run_reproducer(run_case)
