"""A sendfile from one file overwrites the saved content of an unrelated file.

Trigger: no fault. A program has read a registered file into a shared mapping through io_uring. It
then changes the mapping and saves it. Later it calls sendfile from a third file, which is open with
O_DIRECT, to a pipe. The daemon takes the completed request in the submission queue for that read.
Expected: the mapped file keeps its saved content.
Control: the file is read without io_uring.
"""

import mmap
import os

from support.files import PAGE_BYTES, read_file, write_file
from support.io_uring import IOSQE_FIXED_FILE, Ring
from support.runner import IS_CONTROL, run_on_mounts


def run_case(mounts):
    for name in ("input", "output", "secret"):
        write_file(f"{mounts[0]}/{name}", name.encode().ljust(PAGE_BYTES))
    source = os.open(f"{mounts[0]}/input", os.O_RDONLY)
    output = os.open(f"{mounts[0]}/output", os.O_RDWR)
    mapping = mmap.mmap(output, 0)
    ring = Ring(8)
    ring.register_files([source])
    if IS_CONTROL:
        assert os.preadv(source, [mapping], 0) == PAGE_BYTES
    else:
        assert ring.read_data(0, mapping, flags=IOSQE_FIXED_FILE) == PAGE_BYTES
    mapping[:] = b"saved".ljust(PAGE_BYTES)
    os.fsync(output)
    secret = os.open(f"{mounts[0]}/secret", os.O_RDONLY | os.O_DIRECT)
    assert os.sendfile(os.pipe()[1], secret, 0, PAGE_BYTES) == PAGE_BYTES
    return b"saved", read_file(f"{mounts[1]}/output").strip()


run_on_mounts(run_case)
