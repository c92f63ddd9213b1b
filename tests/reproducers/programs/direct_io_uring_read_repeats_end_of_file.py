"""On Linux 6.1 and 6.12, io_uring reads through O_RDWR | O_APPEND | O_DIRECT pass the end of file.

Trigger: no fault, one process. It reads 64 KiB at offset 0 of a file of 12 KiB through io_uring.
The call returns the full length, and the buffer has repetitions of the file.
Expected: the call returns the size of the file.
Control: the descriptor lacks O_APPEND.
"""

import mmap
import os

from support.files import BLOCK_BYTES, PAGE_BYTES, write_file
from support.io_uring import Ring
from support.runner import IS_CONTROL, run_on_mounts

SIZE_BYTES = 3 * PAGE_BYTES


def run_case(mount_paths):
    path = f"{mount_paths[0]}/log"
    write_file(path, os.urandom(SIZE_BYTES))
    descriptor = os.open(path, os.O_RDWR | os.O_DIRECT | (0 if IS_CONTROL else os.O_APPEND))
    read_bytes = Ring(4).read_data(descriptor, mmap.mmap(-1, BLOCK_BYTES))
    return f"{SIZE_BYTES} bytes", f"{read_bytes} bytes"


run_on_mounts(run_case, ["--edges=0"])
