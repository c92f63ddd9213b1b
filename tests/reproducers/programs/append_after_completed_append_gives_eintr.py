"""An append fails with EINTR without a signal, although the other mount's append has long returned.

Trigger: a process on mount 0 has opened a log with O_RDWR, mapped it and set O_APPEND with fcntl.
It appends half a second after each append of mount 1. No calls overlap and there is no fault.
Expected: each append succeeds.
Control: the process does not map the log.
"""

import ctypes
import errno
import fcntl
import mmap
import os
import time

from support.files import LIBC, write_file
from support.runner import IS_CONTROL, run_on_mounts

RECORD = b"record\n"
ROUND_COUNT = 5


def append_record(descriptor):
    """Unlike os.write, it does not repeat the call after EINTR."""
    is_written = LIBC.write(descriptor, RECORD, len(RECORD)) == len(RECORD)
    return "ok" if is_written else errno.errorcode[ctypes.get_errno()]


def run_case(mount_paths):
    path, remote_path = (f"{mount_path}/log" for mount_path in mount_paths)
    write_file(path, RECORD)
    descriptor = os.open(path, os.O_RDWR)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    results = []
    with mmap.mmap(-1 if IS_CONTROL else descriptor, len(RECORD), prot=mmap.PROT_READ):
        for _ in range(ROUND_COUNT):
            write_file(remote_path, RECORD, "ab")
            time.sleep(0.5)
            results.append(append_record(descriptor))
    return ["ok"] * ROUND_COUNT, results


run_on_mounts(run_case, ("--rtt=2ms",))
