"""A write through io_uring fails with ESTALE while another mount writes a disjoint range.

Trigger: no fault. The process writes the first part of a file sequentially, without any append
flag. Another mount writes a later part once.
Expected: every write succeeds.
Control: the process calls pwrite.
"""

import errno
import os
from concurrent.futures import ThreadPoolExecutor

from support.files import MIB, write_file
from support.io_uring import Ring
from support.runner import IS_CONTROL, run_on_mounts

RECORD = bytearray(b"a" * 100)


def write_later_part(path):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), b"b", 1024 * MIB)


def run_case(mounts):
    ring, executor, results = Ring(1), ThreadPoolExecutor(1), set()
    write_data = os.pwrite if IS_CONTROL else ring.write_data
    for index in range(5):
        path, remote_path = (f"{mount}/file-{index}" for mount in mounts)
        write_file(path, b"")
        descriptor, offset = os.open(path, os.O_WRONLY), 0
        remote_write = executor.submit(write_later_part, remote_path)
        while not remote_write.done():
            results.add(write_data(descriptor, RECORD, offset))
            offset += len(RECORD)
        remote_write.result()
    assert results <= {len(RECORD), -errno.ESTALE}, results
    return {len(RECORD)}, results


run_on_mounts(run_case, ["--rtt=4ms"])
