"""A write inside a range that fallocate accepted fails with ENOSPC.


Triggers, one file each:   punch       preallocate with FALLOC_FL_KEEP_SIZE, then punch the first
block, outside that range   descending  preallocate two adjacent ranges with FALLOC_FL_KEEP_SIZE,
the higher one first   holes       fallocate all of a sparse file with 128 holes   short
fallocate all of a sparse file in which each 64 KiB block holds 4 KiB The control omits the punch,
uses ascending order, and has one hole in each sparse file.

Expected: after another mount has filled the file system, each allocated byte can be written once.
"""

import os

from support.cluster import start_cluster
from support.files import (
    BLOCK_BYTES,
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    KIB,
    MIB,
    allocate_range,
)
from support.runner import IS_CONTROL, Outcome, run_reproducer
from support.space import fill_file_system, list_block_ranges, write_ranges

RANGE_BYTES = 8 * MIB


def prepare_punch(descriptor, is_control):
    os.write(descriptor, os.urandom(2 * BLOCK_BYTES))
    allocate_range(descriptor, FALLOC_FL_KEEP_SIZE, 2 * BLOCK_BYTES, RANGE_BYTES)
    if not is_control:
        allocate_range(descriptor, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, 0, BLOCK_BYTES)
    return list_block_ranges(2 * BLOCK_BYTES, 2 * BLOCK_BYTES + RANGE_BYTES)


def prepare_descending(descriptor, is_control):
    for offset in sorted((0, RANGE_BYTES // 2), reverse=not is_control):
        allocate_range(descriptor, FALLOC_FL_KEEP_SIZE, offset, RANGE_BYTES // 2)
    return list_block_ranges(0, RANGE_BYTES)


def prepare_holes(descriptor, is_control):
    os.ftruncate(descriptor, 2 * RANGE_BYTES)
    for offset in [] if is_control else range(0, 2 * RANGE_BYTES, 2 * BLOCK_BYTES):
        os.pwrite(descriptor, os.urandom(BLOCK_BYTES), offset)
    allocate_range(descriptor, 0, 0, 2 * RANGE_BYTES)
    return list_block_ranges(BLOCK_BYTES, 2 * RANGE_BYTES, 2 * BLOCK_BYTES)


def prepare_short(descriptor, is_control):
    os.ftruncate(descriptor, RANGE_BYTES)
    offsets = range(0, RANGE_BYTES, BLOCK_BYTES)
    for offset in [] if is_control else offsets:
        os.pwrite(descriptor, os.urandom(4 * KIB), offset)
    allocate_range(descriptor, 0, 0, RANGE_BYTES)
    return [(offset + 4 * KIB, BLOCK_BYTES - 4 * KIB) for offset in offsets]


def run_case():
    cases = {
        "punch": prepare_punch,
        "descending": prepare_descending,
        "holes": prepare_holes,
        "short": prepare_short,
    }
    with start_cluster(
        "--servers=1", "--shards=1", "--rtt=2ms", "--capacity=96MiB", "-o", "busy_poll=0"
    ) as cluster:
        ranges = {}
        for name, prepare_file in cases.items():
            with open(cluster.get_path(0, name), "wb") as file:
                ranges[name] = prepare_file(file.fileno(), IS_CONTROL)
        cluster.flush_mount(0)
        fill_file_system(cluster)
        refused_kib = {}
        for name in cases:
            with open(cluster.get_path(0, name), "r+b") as file:
                total_bytes = sum(size_bytes for _, size_bytes in ranges[name])
                refused_kib[name] = (total_bytes - write_ranges(file.fileno(), ranges[name])) // KIB
    return Outcome(
        not any(refused_kib.values()),
        f"expected ENOSPC for 0 KiB of each allocated range; got refused_kib={refused_kib}",
    )


run_reproducer(run_case)
