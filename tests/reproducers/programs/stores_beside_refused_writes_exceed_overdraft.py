"""On a full file system, stores beside refused writes are discarded, and the whole mount gives EIO.

Trigger: no fault. In each of 12 mapped sparse files, one thread writes 1 MiB, which fails with
ENOSPC. While that call waits, another thread stores one byte in each block of its range.
Expected: each store raises SIGBUS or is saved. Another process can still delete a file.
Control: the write uses an O_WRONLY descriptor.
"""

import ctypes
import mmap
import os
import resource
import threading
import time

from support.cluster import start_cluster
from support.files import BLOCK_BYTES, LIBC, MIB, get_outcome, read_file, write_file
from support.io_uring import get_address
from support.runner import IS_CONTROL, run_reproducer
from support.space import fill_file_system

FILE_COUNT = 12
FILE_BYTES = MIB


def is_page_cached(mapping, offset):
    residency = ctypes.c_ubyte()
    LIBC.mincore(ctypes.c_void_p(get_address(mapping) + offset), 1, ctypes.byref(residency))
    return residency.value & 1


def write_and_store(path, store_counts, index):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    write_descriptor = os.open(path, os.O_WRONLY if IS_CONTROL else os.O_RDWR)
    writer = threading.Thread(
        target=get_outcome, args=(os.pwrite, write_descriptor, b"w" * FILE_BYTES, 0)
    )
    writer.start()
    while writer.is_alive() and not is_page_cached(mapping, FILE_BYTES - BLOCK_BYTES):
        time.sleep(0.001)
    for offset in range(BLOCK_BYTES - 1, FILE_BYTES, BLOCK_BYTES):
        mapping[offset] = 1
        store_counts[index] += 1
    get_outcome(os.fsync, descriptor)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=30ms", "--capacity=16MiB") as cluster:
        names = [f"sparse-{index}" for index in range(FILE_COUNT)]
        for name in names:
            write_file(cluster.get_path(0, name), b"")
            os.truncate(cluster.get_path(0, name), FILE_BYTES)
        fill_file_system(cluster)
        store_counts = mmap.mmap(-1, FILE_COUNT)
        caller_ids = [
            cluster.start_caller(write_and_store, cluster.get_path(0, name), store_counts, index)
            for index, name in enumerate(names)
        ]
        for caller_id in caller_ids:
            assert cluster.wait_for_caller(caller_id, 50) is not None
        saved_count = sum(read_file(cluster.get_path(1, name)).count(1) for name in names)
        print(f"{saved_count=}")
        return {"lost_store_count": 0, "unlink": "ok"}, {
            "lost_store_count": sum(store_counts[:]) - saved_count,
            "unlink": get_outcome(os.unlink, cluster.get_path(0, "filler-0")),
        }


run_reproducer(run_case)
