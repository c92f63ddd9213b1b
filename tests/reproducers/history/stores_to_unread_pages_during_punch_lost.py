"""Mapped stores to pages that were never read are lost, although a load has shown the hole.

Trigger: one mount and no fault. Eight processes each load and store one distant page of a mapping,
while another process punches the whole file of 16 MiB.
Expected: each store that follows a load of 0 is in the file.
Control: the stores start after the punch has returned.
"""

import mmap
import os
import random
import time

from support.cluster import start_cluster
from support.files import FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, MIB, allocate_range
from support.runner import IS_CONTROL, run_reproducer

FILE_BYTES = 16 * MIB
STORE_OFFSETS = range(FILE_BYTES - 8 * MIB, FILE_BYTES, MIB)
DURATION_SECONDS = 10
# The servers keep the previous content for 2 s; beyond that, bug 9 remains.
MAX_PUNCH_SECONDS = 2


def load_and_store(path, offset, ready_descriptor, start_descriptor):
    """Returns the loaded byte."""
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
    mapping.madvise(mmap.MADV_RANDOM)
    os.write(ready_descriptor, b"r")
    os.read(start_descriptor, 1)
    time.sleep(random.random() * 0.0015)
    loaded_byte = mapping[offset]
    mapping[offset] = 1
    time.sleep(0.03)
    mapping.flush()
    return loaded_byte


def count_lost_stores(cluster, path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, FILE_BYTES)
    ready_pipe, start_pipe = os.pipe(), os.pipe()
    caller_ids = {}
    for offset in STORE_OFFSETS:
        os.pwrite(descriptor, b".", offset)
        arguments = (path, offset, ready_pipe[1], start_pipe[0])
        caller_ids[offset] = cluster.start_caller(load_and_store, *arguments)
        os.read(ready_pipe[0], 1)
    start_bytes = b"s" * len(STORE_OFFSETS)
    os.write(start_pipe[1], b"" if IS_CONTROL else start_bytes)
    time.sleep(0.0004)
    start_time = time.monotonic()
    allocate_range(descriptor, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, 0, FILE_BYTES)
    punch_seconds = time.monotonic() - start_time
    os.write(start_pipe[1], start_bytes if IS_CONTROL else b"")
    lost_count = 0
    for offset, caller_id in caller_ids.items():
        loaded_byte = cluster.wait_for_caller(caller_id, 60)
        assert loaded_byte in (0, ord(".")), loaded_byte
        lost_count += loaded_byte == 0 and os.pread(descriptor, 1, offset) != b"\1"
    for open_descriptor in (descriptor, *ready_pipe, *start_pipe):
        os.close(open_descriptor)
    os.unlink(path)
    return lost_count if punch_seconds < MAX_PUNCH_SECONDS else 0


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--edges=1", "--rtt=2ms") as cluster:
        deadline = time.monotonic() + DURATION_SECONDS
        lost_count = 0
        while time.monotonic() < deadline:
            lost_count += count_lost_stores(cluster, cluster.get_path(0, "file"))
        return {"lost_count": 0}, {"lost_count": lost_count}


run_reproducer(run_case)
