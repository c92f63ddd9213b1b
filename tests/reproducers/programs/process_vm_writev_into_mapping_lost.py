"""Data that process_vm_writev has stored in a shared mapping is lost, although fsync succeeds.

Trigger: one mount and no fault. Another process calls lseek(SEEK_DATA) on the file, as cp does.
With --sparse, it seeks from a hole at the end of the file.
With --remote, it seeks on another mount, which recalls the file.
Expected: the file has the stored data.
Control: the data is stored with memcpy.
"""

import ctypes
import mmap
import os
import sys

from support.cluster import start_cluster
from support.files import LIBC, MIB, get_outcome, read_file, write_file
from support.io_uring import get_address
from support.runner import IS_CONTROL, run_reproducer

FILE_BYTES = MIB
ROUND_COUNT = 20
IS_REMOTE = "--remote" in sys.argv
SEEK_OFFSET = FILE_BYTES if "--sparse" in sys.argv else 0


def seek_repeatedly(path):
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        get_outcome(os.lseek, descriptor, SEEK_OFFSET, os.SEEK_DATA)


def store_data(mapping, data):
    if IS_CONTROL:
        mapping[:] = data
        return
    source, target = (
        (ctypes.c_size_t * 2)(get_address(buffer), len(data)) for buffer in (data, mapping)
    )
    count, flags = ctypes.c_ulong(1), ctypes.c_ulong(0)
    assert LIBC.process_vm_writev(os.getpid(), source, count, target, count, flags) == len(data)


def run_case():
    with start_cluster("--servers=1", f"--mounts={1 + IS_REMOTE}", "--rtt=2ms") as cluster:
        path = cluster.get_path(0, "file")
        write_file(path, b"." * FILE_BYTES)
        os.truncate(path, FILE_BYTES + SEEK_OFFSET)
        cluster.start_caller(seek_repeatedly, cluster.get_path(int(IS_REMOTE), "file"))
        descriptor = os.open(path, os.O_RDWR)
        mapping = mmap.mmap(descriptor, FILE_BYTES)
        lost_bytes = 0
        for value in range(1, ROUND_COUNT + 1):
            store_data(mapping, bytearray([value]) * FILE_BYTES)
            os.fsync(descriptor)
            lost_bytes += FILE_BYTES - read_file(path).count(value)
        return {"lost_bytes": 0}, {"lost_bytes": lost_bytes}


run_reproducer(run_case)
