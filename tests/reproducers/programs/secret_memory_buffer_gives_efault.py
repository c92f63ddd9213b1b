"""A read or write through an O_RDWR descriptor fails with EFAULT although its buffer is valid.

Trigger: no fault. The buffer comes from memfd_secret, whose pages a direct request cannot pin.
Expected: both calls succeed, as on ext4.
Control: the file is on the local disk.
"""

import mmap
import os
import tempfile

from support.files import LIBC, PAGE_BYTES, get_outcome, write_file
from support.runner import IS_CONTROL, run_on_mounts

SYS_MEMFD_SECRET = 447


def run_case(mounts):
    path = f"{tempfile.gettempdir() if IS_CONTROL else mounts[0]}/key"
    write_file(path, b"k" * PAGE_BYTES)
    memory_descriptor = LIBC.syscall(SYS_MEMFD_SECRET, 0)
    os.ftruncate(memory_descriptor, PAGE_BYTES)
    buffer = mmap.mmap(memory_descriptor, PAGE_BYTES)
    descriptor = os.open(path, os.O_RDWR)
    return ["ok"] * 2, [
        get_outcome(function, descriptor, [buffer], 0) for function in (os.preadv, os.pwritev)
    ]


run_on_mounts(run_case)
