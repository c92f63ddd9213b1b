"""An append fails with EINTR although no signal was sent.

Trigger: an O_RDWR descriptor gets O_APPEND from fcntl, as by fdopen(descriptor, "a"), and appends
after another mount has. The file is also open for reading, but that descriptor is never used.

Expected: the append succeeds, as on ext4.
With --control the file has no second descriptor.
"""

import ctypes
import errno
import fcntl
import os

from support.files import write_file
from support.runner import IS_CONTROL, run_on_mounts

LIBC = ctypes.CDLL(None, use_errno=True)


def append_record(descriptor):
    """os.write would repeat the call after EINTR."""
    return (
        "success" if LIBC.write(descriptor, b"a", 1) == 1 else errno.errorcode[ctypes.get_errno()]
    )


def run_case(mounts):
    descriptor = os.open(f"{mounts[0]}/log", os.O_RDWR | os.O_CREAT)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    if not IS_CONTROL:
        os.open(f"{mounts[0]}/log", os.O_RDONLY)
    outcomes = []
    for _ in range(5):
        write_file(f"{mounts[1]}/log", b"b", "ab")
        outcomes.append(append_record(descriptor))
    return ["success"] * 5, outcomes


run_on_mounts(run_case)
