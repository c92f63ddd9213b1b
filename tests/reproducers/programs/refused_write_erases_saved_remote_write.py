"""On a full file system, a write that another mount has saved with fsync is erased silently.

Trigger: no fault. A process stores to an allocated page. It then writes from a hole into the first
bytes of that page, and gets ENOSPC. Meanwhile another mount overwrites another byte of that page.
Expected: the file has both the store and the saved byte.
Control: the refused write ends at the page boundary.
"""

import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

from support.cluster import start_cluster
from support.files import BLOCK_BYTES, get_outcome
from support.runner import IS_CONTROL, run_reproducer
from support.space import fill_file_system

HOLE_BYTES = 8 * BLOCK_BYTES
STORE_OFFSET = HOLE_BYTES + 2000
WRITE_BYTES = HOLE_BYTES + (0 if IS_CONTROL else 100)
ROUND_COUNT = 6
DELAY_STEP_SECONDS = 0.02


def save_after_delay(descriptor, value):
    time.sleep(value * DELAY_STEP_SECONDS)
    assert os.pwrite(descriptor, bytes([value]), STORE_OFFSET + 1) == 1
    os.fsync(descriptor)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=40ms", "--capacity=16MiB") as cluster:
        with open(cluster.get_path(0, "file"), "wb") as file:
            os.pwrite(file.fileno(), b"x" * BLOCK_BYTES, HOLE_BYTES)
        fill_file_system(cluster)
        descriptor = os.open(cluster.get_path(0, "file"), os.O_RDWR)
        remote_descriptor = os.open(cluster.get_path(1, "file"), os.O_RDWR)
        mapping = mmap.mmap(descriptor, 0)
        executor = ThreadPoolExecutor()
        for value in range(1, ROUND_COUNT + 1):
            mapping[STORE_OFFSET] = value
            save = executor.submit(save_after_delay, remote_descriptor, value)
            assert get_outcome(os.pwrite, descriptor, b"w" * WRITE_BYTES, 0) == "ENOSPC"
            save.result()
            actual = get_outcome(mapping.flush), os.pread(remote_descriptor, 2, STORE_OFFSET)
            expected = "ok", bytes([value, value])
            if actual != expected:
                break
        return expected, actual


run_reproducer(run_case)
