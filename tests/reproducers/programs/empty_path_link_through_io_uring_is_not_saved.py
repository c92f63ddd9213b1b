"""A linkat with AT_EMPTY_PATH through io_uring returns before it is saved.

Trigger: IORING_OP_LINKAT gives an open file a further name. The descriptor is closed, and the
daemon is killed.
Expected: another mount finds the name, because such a link saves before it returns.
Control: the same call uses linkat(2).
"""

import os
import struct

from support.cluster import start_cluster
from support.files import LIBC, get_outcome, write_file
from support.io_uring import SYS_IO_URING_ENTER, Ring, call_kernel, get_address
from support.runner import IS_CONTROL, run_reproducer

IORING_OP_LINKAT = 39
AT_EMPTY_PATH = 0x1000
AT_FDCWD = -100


def link_descriptor(descriptor, path):
    if IS_CONTROL:
        return LIBC.linkat(descriptor, b"", AT_FDCWD, path.encode(), AT_EMPTY_PATH)
    source, target = bytearray(1), bytearray(path.encode() + b"\0")
    ring = Ring(1)
    fields = (descriptor, get_address(target), get_address(source), AT_FDCWD, AT_EMPTY_PATH)
    struct.pack_into("B3xiQQiI32x", ring.entries, 0, IORING_OP_LINKAT, *fields)
    ring.words[ring.tail_index] += 1
    call_kernel(SYS_IO_URING_ENTER, ring.descriptor, 1, 0, 0, 0, 0)
    return ring.wait_for_result()


def run_case():
    with start_cluster("--servers=1", "--lease=3s", "--rtt=4ms") as cluster:
        write_file(cluster.get_path(0, "file"), b"x")
        cluster.flush_mount(0)
        descriptor = os.open(cluster.get_path(0, "file"), os.O_RDONLY)
        if (result := link_descriptor(descriptor, cluster.get_path(0, "link"))) != 0:
            raise RuntimeError(f"linkat returned result={result}")
        os.close(descriptor)
        cluster.kill_node("mount-0")
        return "ok", get_outcome(os.stat, cluster.get_path(1, "link"))


run_reproducer(run_case)
