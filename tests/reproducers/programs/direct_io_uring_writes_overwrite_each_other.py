"""On Linux 6.1 and 6.12, io_uring writes through O_WRONLY | O_DIRECT overwrite each other.

Trigger: no fault, one process. It writes three pages at the descriptor's offset (-1) through
io_uring, one after the other, and calls fsync. The offset never advances. With --fcntl, O_DIRECT
is set after the open.
Expected: another mount reads all three pages. With --fcntl, a later write may give ESTALE instead.
Control: the descriptor has O_RDWR | O_DIRECT.
"""

import errno
import fcntl
import mmap
import os
import sys

from support.files import PAGE_BYTES, read_file
from support.io_uring import IORING_OP_WRITE, Ring
from support.runner import IS_CONTROL, run_on_mounts

CURRENT_OFFSET = -1


def run_case(mount_paths):
    access_mode = os.O_RDWR if IS_CONTROL else os.O_WRONLY
    open_flags = access_mode | os.O_CREAT | (0 if "--fcntl" in sys.argv else os.O_DIRECT)
    descriptor = os.open(f"{mount_paths[0]}/output", open_flags)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
    ring = Ring(4)
    buffer = mmap.mmap(-1, PAGE_BYTES)
    expected_letters = ""
    for letter in "abc":
        buffer[:] = letter.encode() * PAGE_BYTES
        ring.submit_request(IORING_OP_WRITE, descriptor, buffer, CURRENT_OFFSET)
        result = ring.wait_for_result()
        if not (result == -errno.ESTALE and expected_letters and "--fcntl" in sys.argv):
            assert result == PAGE_BYTES
            expected_letters += letter
    os.fsync(descriptor)
    os.close(descriptor)
    content = read_file(f"{mount_paths[1]}/output")
    return f"pages {expected_letters}", f"pages {content[::PAGE_BYTES].decode()}"


run_on_mounts(run_case, ["--edges=0"])
