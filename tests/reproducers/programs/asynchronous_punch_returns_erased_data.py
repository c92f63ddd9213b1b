"""After its hole punch through io_uring, a thread loads the erased data, and its store is lost.

Trigger: no fault. A second thread calls setxattr during the punch, and waits for its lease. After
the punch, a third thread and then the punching thread load the same page of the hole.
Expected: the load returns 0, and the store is saved.
"""

import ctypes
import mmap
import os
import threading
import time

from support.files import (
    BLOCK_BYTES,
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    LIBC,
    read_file,
    write_file,
)
from support.io_uring import IORING_OP_FALLOCATE, Ring, get_address
from support.runner import run_on_mounts


def load_first_byte(mapping):
    """Unlike an index into `mapping`, it releases the interpreter lock."""
    value = ctypes.c_ubyte()
    LIBC.memcpy(ctypes.byref(value), ctypes.c_void_p(get_address(mapping)), 1)
    return value.value


def run_case(mounts):
    path, remote_path = (f"{mount}/file" for mount in mounts)
    write_file(path, b"x" * 2 * BLOCK_BYTES)
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    mapping.madvise(mmap.MADV_RANDOM)
    assert mapping[:1] == b"x"
    read_file(remote_path)  # The punch must then wait for its lease.
    ring = Ring(1)
    threading.Timer(0.05, os.setxattr, [descriptor, "user.name", b"value"]).start()
    # This opcode has the length in the field of the address, and the mode in that of the length.
    mode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE
    ring.submit_entry(IORING_OP_FALLOCATE, descriptor, 0, BLOCK_BYTES, mode)
    assert ring.wait_for_result() == 0
    threading.Thread(target=load_first_byte, args=[mapping]).start()
    time.sleep(0.005)
    loaded_value = load_first_byte(mapping)
    mapping[1:2] = b"s"
    mapping.flush()
    mapping.close()
    os.fsync(descriptor)
    os.close(descriptor)
    return (0, b"\0s"), (loaded_value, read_file(remote_path)[:2])


run_on_mounts(run_case, ["--shards=1", "--edges=0", "--rtt=200ms"])
