"""After its hole punch has returned, a thread loads the erased data, and its next store is lost.

Trigger: no fault. The daemon has no root, and may not trace the process. A second thread calls
setxattr during the punch, and waits for its lease. After the punch, a third thread and then the
punching thread load the same page of the hole.
Expected: the load returns 0, and the store is saved.
Control: the process may be traced.
"""

import ctypes
import mmap
import os
import threading
import time

from support.cluster import start_cluster
from support.files import (
    BLOCK_BYTES,
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    LIBC,
    allocate_range,
    read_file,
    write_file,
)
from support.io_uring import get_address
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import forbid_tracing


def load_first_byte(mapping):
    """Unlike an index into `mapping`, it releases the interpreter lock."""
    value = ctypes.c_ubyte()
    LIBC.memcpy(ctypes.byref(value), ctypes.c_void_p(get_address(mapping)), 1)
    return value.value


def punch_and_store(path):
    if not IS_CONTROL:
        forbid_tracing()
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    mapping.madvise(mmap.MADV_RANDOM)
    assert mapping[:1] == b"x"
    read_file(path.replace("/mnt/0/", "/mnt/1/"))  # The punch must then wait for its lease.
    threading.Timer(0.05, os.setxattr, [descriptor, "user.name", b"value"]).start()
    allocate_range(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, BLOCK_BYTES)
    threading.Thread(target=load_first_byte, args=[mapping]).start()
    time.sleep(0.005)
    loaded_value = load_first_byte(mapping)
    mapping[1:2] = b"s"
    mapping.flush()
    os.fsync(descriptor)
    return loaded_value


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--edges=0", "--rtt=200ms") as cluster:
        path = cluster.get_path(0, "file")
        write_file(path, b"x" * 2 * BLOCK_BYTES)
        loaded_value = cluster.wait_for_caller(cluster.start_caller(punch_and_store, path), 60)
        return (0, b"\0s"), (loaded_value, read_file(cluster.get_path(1, "file"))[:2])


run_reproducer(run_case, is_unprivileged=True)
