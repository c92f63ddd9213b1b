"""A mapped store replaces another mount's saved record with zeros, with one thread and under flock.

Trigger: two mounts take turns under flock. One appends a record and calls fsync and close. The
other, which keeps the file open and its header mapped, calls posix_fadvise(WILLNEED), writes its
own record at a higher offset with pwrite, and then stores one byte to the header.
Expected: the file has both records.
Control: there is no posix_fadvise.
"""

import fcntl
import mmap
import os

from support.files import read_file, write_file
from support.runner import IS_CONTROL, run_on_mounts

ROUND_COUNT = 10
HEADER = b"h" * 100
SAVED_RECORD = b"s" * 100


def is_saved_record_lost(mounts, name, reads_ahead):
    write_file(f"{mounts[0]}/{name}", HEADER)
    descriptor = os.open(f"{mounts[0]}/{name}", os.O_RDWR)
    with mmap.mmap(descriptor, len(HEADER)) as header:
        with open(f"{mounts[1]}/{name}", "ab", buffering=0) as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.write(SAVED_RECORD)
            os.fsync(file.fileno())

        fcntl.flock(descriptor, fcntl.LOCK_EX)
        if reads_ahead:
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_WILLNEED)
        os.pwrite(descriptor, b"r" * 100, 5000)
        header[:1] = b"H"
        header.flush()
    os.close(descriptor)
    return SAVED_RECORD not in read_file(f"{mounts[1]}/{name}")


def run_case(mounts):
    lost_count = sum(
        is_saved_record_lost(mounts, f"table-{index}", not IS_CONTROL)
        for index in range(ROUND_COUNT)
    )
    return (
        f"0 of {ROUND_COUNT} saved records lost",
        f"{lost_count} of {ROUND_COUNT} saved records lost",
    )


run_on_mounts(run_case)
