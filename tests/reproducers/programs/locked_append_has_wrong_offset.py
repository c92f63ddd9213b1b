"""Under flock, an append reports a wrong offset after the previous holder's truncation.

Trigger: mount 0 truncates a log within a page and releases its lock. Mount 1 was waiting for that
lock, appends a record, and calls lseek to find it.
Expected: the offset is the end of the record.
Control: both descriptors belong to one mount.
"""

import fcntl
import os
import time
from concurrent.futures import ThreadPoolExecutor

from support.files import read_file, write_file
from support.runner import IS_CONTROL, run_on_mounts


def append_under_lock(descriptor):
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.write(descriptor, b"second")
    return os.lseek(descriptor, 0, os.SEEK_CUR)


def run_case(mounts):
    write_file(f"{mounts[0]}/log", b"first,incomplete")
    holder = os.open(f"{mounts[0]}/log", os.O_WRONLY)
    waiter = os.open(f"{mounts[0 if IS_CONTROL else 1]}/log", os.O_WRONLY | os.O_APPEND)
    fcntl.flock(holder, fcntl.LOCK_EX)
    offset = ThreadPoolExecutor(1).submit(append_under_lock, waiter)
    time.sleep(0.5)
    os.ftruncate(holder, len(b"first,"))
    fcntl.flock(holder, fcntl.LOCK_UN)
    return (12, b"first,second"), (offset.result(), read_file(f"{mounts[0]}/log"))


run_on_mounts(run_case)
