"""A splice through io_uring fails with ESTALE long after another mount has extended the file.

Trigger: no fault and no race. A file is open with O_WRONLY. Another mount appends to it, closes it
and flushes. One second later, IORING_OP_SPLICE writes to the offset that was the end before.
Expected: the call writes its bytes.
Control: the same call uses splice(2).
"""

import errno
import os
import struct
import time

from support.files import write_file
from support.io_uring import SYS_IO_URING_ENTER, Ring, call_kernel
from support.processes import flush_mount
from support.runner import IS_CONTROL, run_on_mounts

IORING_OP_SPLICE = 30
HEADER = b"header"


def splice_through_ring(source, target, offset, size_bytes):
    ring = Ring(1)
    fields = (IORING_OP_SPLICE, target, offset, -1, size_bytes, source)
    struct.pack_into("B3xiqqI16xi16x", ring.entries, 0, *fields)
    ring.words[ring.tail_index] += 1
    call_kernel(SYS_IO_URING_ENTER, ring.descriptor, 1, 0, 0, 0, 0)
    return ring.wait_for_result()


def run_case(mount_paths):
    descriptor = os.open(f"{mount_paths[0]}/file", os.O_WRONLY | os.O_CREAT)
    write_file(f"{mount_paths[1]}/file", b"x" * 100, "ab")
    flush_mount(mount_paths[1])
    time.sleep(1)
    source, sink = os.pipe()
    os.write(sink, HEADER)
    if IS_CONTROL:
        result = os.splice(source, descriptor, len(HEADER), offset_dst=0)
    else:
        result = splice_through_ring(source, descriptor, 0, len(HEADER))
    return len(HEADER), errno.errorcode[-result] if result < 0 else result


run_on_mounts(run_case)
