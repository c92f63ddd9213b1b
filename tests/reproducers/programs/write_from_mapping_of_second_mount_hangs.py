"""A write hangs if its buffer is a mapping of the same file through a second mount of the machine.

Trigger: a process maps a file through mount 1, as through a read-only mount for sources. It copies
two parts of that mapping to other offsets of the file through mount 0. There is no fault.
Expected: both writes return within a few seconds, and no session expires.
Control: the process copies each part to anonymous memory first.
"""

import mmap
import os

from support.cluster import start_cluster
from support.files import MIB, write_file
from support.runner import IS_CONTROL, run_reproducer

PART_BYTES = 4096
TIMEOUT_SECONDS = 15


def copy_parts(source_path, target_path):
    mapping = mmap.mmap(os.open(source_path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    descriptor = os.open(target_path, os.O_WRONLY)
    for offset in (0, PART_BYTES):
        part = memoryview(mapping)[offset : offset + PART_BYTES]
        os.pwrite(descriptor, bytes(part) if IS_CONTROL else part, MIB // 2 + offset)


def run_case():
    with start_cluster("--servers=1", "--rtt=2ms") as cluster:
        write_file(cluster.get_path(0, "file"), os.urandom(MIB))
        paths = cluster.get_path(1, "file"), cluster.get_path(0, "file")
        process_id = cluster.start_caller(copy_parts, *paths)
        exit_code = cluster.wait_for_caller(process_id, TIMEOUT_SECONDS)
        actual = {"exit_code": exit_code, "session_count": cluster.count_sessions(0)}
        return {"exit_code": 0, "session_count": 1}, actual


run_reproducer(run_case)
