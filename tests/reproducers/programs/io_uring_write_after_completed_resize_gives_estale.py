"""A write by offset through io_uring gives ESTALE long after another mount's resize has returned.

Trigger: no fault and no race. A file is open with O_WRONLY, and another mount rewrites it. After a
pause, io_uring writes at offset 0. With --append, the other mount appends instead, and the offset
is the previous size.
Expected: the write succeeds, as on ext4.
Control: the write uses pwrite.
"""

import os
import sys
import time

from support.cluster import start_cluster
from support.files import PAGE_BYTES, write_file
from support.io_uring import Ring
from support.runner import IS_CONTROL, run_reproducer

IS_APPEND = "--append" in sys.argv


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms") as cluster:
        record = bytearray(b"x" * PAGE_BYTES)
        write_file(cluster.get_path(0, "file"), record)
        descriptor = os.open(cluster.get_path(0, "file"), os.O_WRONLY)
        write_file(cluster.get_path(1, "file"), record * 4, "ab" if IS_APPEND else "wb")
        time.sleep(2)
        write_data = os.pwrite if IS_CONTROL else Ring(1).write_data
        return PAGE_BYTES, write_data(descriptor, record, PAGE_BYTES if IS_APPEND else 0)


run_reproducer(run_case)
