"""A write by offset through io_uring gives ESTALE after a remote shrink and a local fallocate.

Trigger: no fault, and no calls overlap. A process has mapped a file through O_RDWR on mount 0.
Mount 1 shrinks it, and mount 0 extends it with fallocate. After a pause, mount 0 writes through
io_uring at the offset that was the first size.
Expected: each write succeeds, as on ext4.
Control: ftruncate replaces fallocate. With --append, a write with RWF_APPEND follows the shrink
and the pause instead, and its control shrinks the file on mount 0.
"""

import errno
import mmap
import os
import sys
import time

from support.files import allocate_range, write_file
from support.io_uring import Ring
from support.runner import IS_CONTROL, run_on_mounts

FILE_BYTES = 10000
IS_APPEND = "--append" in sys.argv


def run_round(paths, delay_seconds):
    write_file(paths[0], b"a" * FILE_BYTES)
    local, remote = (os.open(path, os.O_RDWR) for path in paths)
    with mmap.mmap(local, 1) as mapping:
        assert mapping[0] == ord("a")
        os.ftruncate(local if IS_APPEND and IS_CONTROL else remote, FILE_BYTES // 2)
        if not IS_APPEND and IS_CONTROL:
            os.ftruncate(local, 2 * FILE_BYTES)
        elif not IS_APPEND:
            allocate_range(local, 0, 0, 2 * FILE_BYTES)
        time.sleep(delay_seconds)
        flags = os.RWF_APPEND if IS_APPEND else 0
        result = Ring(1).write_data(local, bytearray(b"b"), FILE_BYTES, flags)
    return errno.errorcode.get(-result, "ok")


def run_case(mount_paths):
    delays = [0, 0.05] * 5 + [2]
    outcomes = [
        run_round([f"{path}/{index}" for path in mount_paths], delay_seconds)
        for index, delay_seconds in enumerate(delays)
    ]
    return ["ok"] * len(delays), outcomes


run_on_mounts(run_case, ["--edges=0", "--rtt=1ms"])
