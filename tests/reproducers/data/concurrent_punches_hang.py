"""Concurrent punches of large holes do not return, with the default options and no fault.

Trigger: 64 files of 5 MiB are opened with O_RDWR and read. One thread per file then punches it.
Expected: all punches return, and at least one does in each 10 s.
Control: the punches run one after another.
"""

import os
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

from support.cluster import start_cluster
from support.files import (
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    MIB,
    allocate_range,
    write_random_file,
)
from support.runner import IS_CONTROL, run_reproducer

FILE_COUNT = 64
FILE_BYTES = 5 * MIB
PUNCH_MODE = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--mounts=1", "--rtt=4ms") as cluster:
        paths = [cluster.get_path(0, str(index)) for index in range(FILE_COUNT)]
        for path in paths:
            write_random_file(path, FILE_BYTES)
        cluster.flush_mount(0)
        descriptors = [os.open(path, os.O_RDWR) for path in paths]
        for descriptor in descriptors:
            os.pread(descriptor, FILE_BYTES, 0)
        pool = ThreadPoolExecutor(1 if IS_CONTROL else FILE_COUNT)
        punches = [
            pool.submit(allocate_range, descriptor, PUNCH_MODE, 0, FILE_BYTES)
            for descriptor in descriptors
        ]
        waiting_punches = set(punches)
        while finished_punches := wait(waiting_punches, 10, FIRST_COMPLETED).done:
            waiting_punches -= finished_punches
        return FILE_COUNT, sum(punch.done() and punch.exception() is None for punch in punches)


run_reproducer(run_case)
