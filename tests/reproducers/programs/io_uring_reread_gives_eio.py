"""An io_uring read of a saved file into ordinary memory fails with EIO.

Trigger: no fault. A program reads its O_RDWR input into a shared mapping of its output through
io_uring. It later reads the same range into ordinary memory, after another mount has read the
output. The completed request is still in the submission queue.
Expected: the second read returns the input.
Control: the input is opened with O_RDONLY.
"""

import mmap
import os

from support.files import PAGE_BYTES, read_file, write_file
from support.io_uring import Ring
from support.runner import IS_CONTROL, run_on_mounts


def run_case(mounts):
    write_file(f"{mounts[0]}/input", b"i" * PAGE_BYTES)
    write_file(f"{mounts[0]}/output", b"o" * PAGE_BYTES)
    source = os.open(f"{mounts[0]}/input", os.O_RDONLY if IS_CONTROL else os.O_RDWR)
    mapping = mmap.mmap(os.open(f"{mounts[0]}/output", os.O_RDWR), 0)
    ring = Ring(8)
    assert ring.read_data(source, mapping) == PAGE_BYTES
    assert read_file(f"{mounts[1]}/output") == b"i" * PAGE_BYTES
    return [PAGE_BYTES] * 3, [ring.read_data(source, bytearray(PAGE_BYTES)) for _ in range(3)]


run_on_mounts(run_case)
