"""An append through io_uring overwrites another mount's saved record that begins with zeros.

Trigger: no fault. A process appends 4 bytes with RWF_APPEND, while another mount appends and saves
64-bit big-endian counters.
With --cached it appends through O_RDWR, and each log ends 2 bytes before a page boundary. So the
append has two requests, and the first covers only zeros.
Expected: each log has its counter and its mark, and nothing else was added.
"""

import errno
import os
import sys
from concurrent.futures import ThreadPoolExecutor

from support.files import PAGE_BYTES, read_file, write_file
from support.io_uring import Ring
from support.runner import run_on_mounts

LOG_COUNT = 20
PREFIX = b"i" * (PAGE_BYTES - 2)
MARK = bytearray(b"MARK")
COUNTER = (0x0102_0304).to_bytes(8, "big")


def append_mark(ring, descriptor):
    """Returns the number of refusals."""
    for refusal_count in range(50):
        result = ring.write_data(descriptor, MARK, write_flags=os.RWF_APPEND)
        if result not in (-errno.ESTALE, -errno.EINTR):
            assert result == len(MARK), result
            return refusal_count
    raise RuntimeError("each append was refused")


def run_case(mounts):
    access_mode = os.O_RDWR if "--cached" in sys.argv else os.O_WRONLY
    ring, executor, wrong_tails = Ring(1), ThreadPoolExecutor(1), []
    for index in range(LOG_COUNT):
        path, remote_path = (f"{mount}/log-{index}" for mount in mounts)
        write_file(remote_path, PREFIX)
        descriptor = os.open(path, access_mode)
        with open(remote_path, "ab", buffering=0) as remote_file:
            os.utime(remote_path)  # Takes the exclusive lease.
            append = executor.submit(append_mark, ring, descriptor)
            remote_file.write(COUNTER)
            os.fsync(remote_file.fileno())
        print(f"refusal_count={append.result()}")
        os.close(descriptor)
        tail = read_file(remote_path).removeprefix(PREFIX)
        if tail not in (COUNTER + MARK, MARK + COUNTER):
            wrong_tails.append(tail)
    return [], wrong_tails


run_on_mounts(run_case, ["--rtt=20ms", "-o", "busy_poll=0"])
