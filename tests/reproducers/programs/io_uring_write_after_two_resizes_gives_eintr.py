"""A write by offset through io_uring gives EINTR after another mount's resizes have returned.

Trigger: no fault, no signal, and no calls overlap. A process has mapped a file through O_RDWR on
mount 0. It resizes the file twice on mount 1, waits for 0 or 50 ms, and writes at offset 100
through
io_uring on mount 0.
Expected: each write succeeds, as on ext4.
Control: the writes use pwrite.
"""

import collections
import errno
import itertools
import mmap
import os
import time

from support.files import write_file
from support.io_uring import Ring
from support.runner import IS_CONTROL, run_on_mounts

FILE_BYTES = 20000


def run_round(paths, ring, sizes, delay_seconds):
    write_file(paths[0], b"a" * FILE_BYTES)
    local, remote = (os.open(path, os.O_RDWR) for path in paths)
    with mmap.mmap(local, 1) as mapping:
        assert mapping[0] == ord("a")
        for size_bytes in sizes:
            if size_bytes > os.fstat(remote).st_size:
                os.pwrite(remote, b"c", size_bytes - 1)
            else:
                os.ftruncate(remote, size_bytes)
        time.sleep(delay_seconds)
        data = bytearray(b"b")
        result = os.pwrite(local, data, 100) if IS_CONTROL else ring.write_data(local, data, 100)
    os.close(local)
    os.close(remote)
    return errno.errorcode.get(-result, "ok")


def run_case(mount_paths):
    ring, counts = Ring(4), collections.Counter()
    cases = itertools.product(itertools.permutations([2000, 9000, 25000, 35000], 2), [0, 0.05] * 3)
    for index, case in enumerate(cases):
        counts[*case, run_round([f"{path}/{index}" for path in mount_paths], ring, *case)] += 1
    print(f"round_count={counts.total()}")
    return {}, {key: count for key, count in counts.items() if key[-1] != "ok"}


run_on_mounts(run_case, ["--edges=0", "--rtt=1ms"])
