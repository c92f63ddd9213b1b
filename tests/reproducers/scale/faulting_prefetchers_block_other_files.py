"""Threads that prefetch a blocked file and then fault in it block the reads of all other files.

Trigger: a mount in another office has just changed a table, and that office is cut off. One after
another, 16 processes each prefetch 256 single pages of it, and load from it with MADV_RANDOM.
Expected: only calls on the table wait. An unrelated file is read within 10 s.
Control: the processes sleep instead of the load.
"""

import mmap
import os
import time

from support.cluster import start_cluster
from support.files import MIB, PAGE_BYTES, write_file
from support.runner import IS_CONTROL, run_reproducer

TABLE_BYTES = 64 * MIB
PROCESS_COUNT = 16
PAGE_COUNT = 256


def prefetch_and_load(descriptor, mapping, first_offset):
    for index in range(PAGE_COUNT):
        offset = first_offset + 2 * index * PAGE_BYTES
        os.posix_fadvise(descriptor, offset, PAGE_BYTES, os.POSIX_FADV_WILLNEED)
    return time.sleep(100) if IS_CONTROL else mapping[first_offset + PAGE_BYTES]


def run_case():
    with start_cluster(
        "--servers=1", "--sites=2", "--mounts=3", "--edges=1", "--rtt=2ms", "-o", "busy_poll=0"
    ) as cluster:
        os.mkdir(cluster.get_path(2, "sources"))
        write_file(cluster.get_path(2, "sources/file"), b"x" * 100_000)
        os.mkdir(cluster.get_path(1, "database"))
        write_file(cluster.get_path(1, "database/table"), b"old")
        os.truncate(cluster.get_path(1, "database/table"), TABLE_BYTES)
        unrelated_path = cluster.get_path(0, "sources/file")
        os.stat(unrelated_path)
        descriptor = os.open(cluster.get_path(0, "database/table"), os.O_RDONLY)
        mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
        mapping.madvise(mmap.MADV_RANDOM)

        write_file(cluster.get_path(1, "database/table"), b"new", "r+b")
        cluster.partition_nodes("site-1")
        for offset in range(0, TABLE_BYTES, TABLE_BYTES // PROCESS_COUNT):
            cluster.start_caller(prefetch_and_load, descriptor, mapping, offset)
            time.sleep(0.2)
        output = cluster.run_shell(f"cat {unrelated_path} | wc -c", 10)
        cluster.heal_partitions()
        return "100000", output


run_reproducer(run_case)
