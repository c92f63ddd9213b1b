"""An io_uring read of a saved file into ordinary memory fails with EIO, on a single mount.

Trigger: the ring has earlier completed one read into a shared mapping of another file. A second
process stores to that other file and drops its pages, by a private mapping of a direct descriptor.
Expected: each read returns the data.
Control: the earlier read also uses ordinary memory.
"""

import collections
import mmap
import os
import time

from support.cluster import start_cluster
from support.files import PAGE_BYTES, write_file
from support.io_uring import Ring
from support.runner import IS_CONTROL, run_reproducer

ENTRY_COUNT = 256


def store_and_drop_pages(direct_descriptor, mapping):
    while True:
        mapping[0] = 1
        mmap.mmap(direct_descriptor, 0, mmap.MAP_PRIVATE).close()


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=2ms") as cluster:
        for name in ("source", "mapped"):
            write_file(cluster.get_path(0, name), b"x" * PAGE_BYTES)
        source = os.open(cluster.get_path(0, "source"), os.O_RDONLY | os.O_DIRECT)
        descriptor = os.open(cluster.get_path(0, "mapped"), os.O_RDWR)
        mapping, buffer = mmap.mmap(descriptor, 0), mmap.mmap(-1, PAGE_BYTES)
        ring = Ring(ENTRY_COUNT)
        assert ring.read_data(source, buffer if IS_CONTROL else mapping) == PAGE_BYTES
        direct_descriptor = os.open(cluster.get_path(0, "mapped"), os.O_RDWR | os.O_APPEND)
        cluster.start_caller(store_and_drop_pages, direct_descriptor, mapping)
        time.sleep(0.5)
        results = collections.Counter(ring.read_data(source, buffer) for _ in range(200))
        return {PAGE_BYTES: 200}, dict(results)


run_reproducer(run_case)
