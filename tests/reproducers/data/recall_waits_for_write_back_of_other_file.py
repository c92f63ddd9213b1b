"""The recall of a one-page file waits for the upload of a large, unrelated mapped file.

Trigger: on a link of 20 Mbit/s, one process calls msync on 60 MiB of stores, as a linker does.
Another process of that mount stores one byte to a small file, which a second mount then reads.
Expected: the limit on the backlog bounds the recall to about 2 s. The script allows 12 s.
Control: the first process uses write instead of a mapping.
"""

import mmap
import os
import time

from support.cluster import start_cluster
from support.files import MIB, PAGE_BYTES, read_file
from support.runner import IS_CONTROL, make_outcome, run_reproducer

LARGE_FILE_BYTES = 60 * MIB
MAX_READ_SECONDS = 12


def create_file(path, size_bytes):
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR, 0o644)
    os.ftruncate(descriptor, size_bytes)
    return descriptor


def write_large_file(path, ready_descriptor):
    descriptor = create_file(path, LARGE_FILE_BYTES)
    content = os.urandom(LARGE_FILE_BYTES)
    mapping = mmap.mmap(descriptor, 0)
    if not IS_CONTROL:
        mapping[:] = content
    os.write(ready_descriptor, b"0")
    if IS_CONTROL:
        os.write(descriptor, content)
    mapping.flush()


def run_case():
    with start_cluster("--servers=1", "--sites=2", "--rtt=10ms", "--bandwidth=20Mbit") as cluster:
        read_descriptor, write_descriptor = os.pipe()
        small_descriptor = create_file(cluster.get_path(0, "small"), PAGE_BYTES)
        cluster.start_caller(write_large_file, cluster.get_path(0, "large"), write_descriptor)
        mapping = mmap.mmap(small_descriptor, 0)
        os.read(read_descriptor, 1)
        time.sleep(2)
        mapping[0] = 1
        start_time = time.monotonic()
        assert read_file(cluster.get_path(1, "small"))[0] == 1
        seconds = time.monotonic() - start_time
        return make_outcome(
            seconds <= MAX_READ_SECONDS, f"at most {MAX_READ_SECONDS} s", f"{seconds:.1f} s"
        )


run_reproducer(run_case)
