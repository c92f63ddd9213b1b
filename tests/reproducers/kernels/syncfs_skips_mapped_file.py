"""On Linux 7.3, syncfs succeeds without writing back the mapped stores of a second file.

Trigger: a program stores to every second page of two shared mappings, 5,000 pages each, and calls
syncfs. The daemon is killed once that call has succeeded.
Expected: another mount reads every store.
Control: 100 pages per file, whose write-backs stay below the kernel's congestion threshold.
"""

import mmap
import os

from support.cluster import start_cluster
from support.files import LIBC, PAGE_BYTES, read_file
from support.runner import IS_CONTROL, run_reproducer

FILE_NAMES = ("table", "index")
PAGE_COUNT = 100 if IS_CONTROL else 5000
OFFSETS = range(0, 2 * PAGE_COUNT * PAGE_BYTES, 2 * PAGE_BYTES)


def create_mapping(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, OFFSETS.stop)
    os.fsync(descriptor)
    return mmap.mmap(descriptor, OFFSETS.stop)


def run_case():
    with start_cluster("--servers=1", "--lease=3s", "--rtt=10ms") as cluster:
        mappings = [create_mapping(cluster.get_path(0, name)) for name in FILE_NAMES]
        assert not any(mapping[offset] for mapping in mappings for offset in OFFSETS)
        for mapping in mappings:
            for offset in OFFSETS:
                mapping[offset] = 1
        assert LIBC.syncfs(os.open(cluster.get_path(0), os.O_RDONLY)) == 0
        cluster.kill_node("mount-0")
        contents = [read_file(cluster.get_path(1, name)) for name in FILE_NAMES]
        lost_count = sum(content[offset] != 1 for content in contents for offset in OFFSETS)
        return "lost_count=0", f"lost_count={lost_count}"


run_reproducer(run_case)
