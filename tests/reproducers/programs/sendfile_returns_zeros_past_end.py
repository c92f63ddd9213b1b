"""After another mount's truncation, sendfile returns zeros from beyond the end of the file.

Trigger: another mount truncates an open file. This mount starts a read-ahead with posix_fadvise and
then zeroes the first bytes with fallocate. The calls run one after another.
Expected: two seconds later, a sendfile that starts past the end returns no data.
Control: there is no posix_fadvise.
"""

import ctypes
import os
import time

from support.files import LIBC, write_file
from support.runner import IS_CONTROL, run_on_mounts

FALLOC_FL_ZERO_RANGE = 16


def run_case(mounts):
    write_file(f"{mounts[0]}/file", b"x" * 12000)
    descriptor = os.open(f"{mounts[0]}/file", os.O_RDWR)
    os.truncate(f"{mounts[1]}/file", 0)
    if not IS_CONTROL:
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_WILLNEED)
    if LIBC.fallocate(descriptor, FALLOC_FL_ZERO_RANGE, ctypes.c_long(0), ctypes.c_long(50)) != 0:
        raise OSError(ctypes.get_errno(), "fallocate with FALLOC_FL_ZERO_RANGE failed")
    time.sleep(2)
    output = os.memfd_create("output")
    sent = os.pread(output, os.sendfile(output, descriptor, 5000, 8), 0)
    return (
        {"size_bytes": 50, "data at offset 5000": b""},
        {"size_bytes": os.stat(f"{mounts[1]}/file").st_size, "data at offset 5000": sent},
    )


run_on_mounts(run_case)
