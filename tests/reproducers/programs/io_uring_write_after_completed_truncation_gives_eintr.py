"""A write by offset through io_uring gives EINTR after another mount's truncation has returned.

Trigger: no fault, no signal, no append, and no calls overlap. One process has mapped a file through
O_RDWR on mount 0. It writes to the file on mount 1 and truncates it, and then writes at offset 100
through io_uring on mount 0.
Expected: each write succeeds, as on ext4.
Control: the writes use pwrite.
"""

import collections
import errno
import mmap
import os
import random
import time

from support.files import write_file
from support.io_uring import Ring
from support.runner import IS_CONTROL, run_on_mounts

DURATION_SECONDS = 20
FILE_BYTES = 200_000


def run_case(mount_paths):
    write_file(f"{mount_paths[0]}/file", b"a" * FILE_BYTES)
    local, remote = (os.open(f"{path}/file", os.O_RDWR) for path in mount_paths)
    mapping, ring, counts = mmap.mmap(local, 1), Ring(4), collections.Counter()
    deadline, size_bytes = time.monotonic() + DURATION_SECONDS, FILE_BYTES
    while time.monotonic() < deadline:
        assert mapping[0] == ord("a")
        os.pwrite(remote, b"c", 200)
        os.ftruncate(remote, size_bytes := size_bytes - 10)
        time.sleep(random.random() * 0.005)
        data = bytearray(b"b")
        result = os.pwrite(local, data, 100) if IS_CONTROL else ring.write_data(local, data, 100)
        counts[errno.errorcode.get(-result, "ok")] += 1
    print(dict(counts))
    return ["ok"], sorted(counts)


run_on_mounts(run_case, ["--edges=0", "--rtt=1ms"])
