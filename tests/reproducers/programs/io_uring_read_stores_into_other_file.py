"""Two concurrent io_uring reads into mapped files save the data of the first in both files.

Trigger: no fault. A program copies two registered O_RDWR inputs into mappings of two outputs. The
first read runs on an io_uring worker and waits for a lease. The second reuses its queue entry, as
the kernel allows after a submission, and completes. The daemon then takes it for the first read.
Expected: each output equals its input.
Control: the inputs are opened with O_RDONLY.
"""

import mmap
import os

from support.files import PAGE_BYTES, read_file, write_file
from support.io_uring import IORING_OP_READ, IOSQE_FIXED_FILE, Ring
from support.runner import IS_CONTROL, run_on_mounts

IOSQE_ASYNC = 16


def run_case(mounts):
    sources, mappings = [], []
    for name in "ab":
        write_file(f"{mounts[0]}/input-{name}", name.encode() * PAGE_BYTES)
        write_file(f"{mounts[0]}/output-{name}", b"." * PAGE_BYTES)
        flags = os.O_RDONLY if IS_CONTROL else os.O_RDWR
        sources.append(os.open(f"{mounts[0]}/input-{name}", flags))
        mappings.append(mmap.mmap(os.open(f"{mounts[0]}/output-{name}", os.O_RDWR), 0))
    write_file(f"{mounts[1]}/input-a", b"a" * PAGE_BYTES, "r+b")
    ring = Ring(1)
    ring.register_files(sources)
    ring.submit_request(IORING_OP_READ, 0, mappings[0], flags=IOSQE_FIXED_FILE | IOSQE_ASYNC)
    ring.submit_request(IORING_OP_READ, 1, mappings[1], flags=IOSQE_FIXED_FILE)
    assert [ring.wait_for_result() for _ in mappings] == [PAGE_BYTES] * 2
    for mapping in mappings:
        mapping.flush()
    return [b"aaa", b"bbb"], [read_file(f"{mounts[1]}/output-{name}")[:3] for name in "ab"]


run_on_mounts(run_case)
