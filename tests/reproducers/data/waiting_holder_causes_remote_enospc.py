"""A write gets ENOSPC on an almost empty file system while another mount's writes wait for space.

Trigger: no fault. A program reads 400 MiB of holes through an O_RDWR descriptor, so cached pages
hold most of the capacity of 404 MiB. Its mount then writes 8 MiB to that file and 1 MiB to each of
60 others, from one thread each. Meanwhile another mount writes 4 MiB. It is a race.
Expected: the pages give up their space, and each write succeeds.
Control: the holes are not read.
"""

import contextlib
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from support.cluster import start_cluster
from support.files import MIB, get_outcome
from support.runner import IS_CONTROL, run_reproducer

DURATION_SECONDS = 45
HOLE_MIB = 400
WRITER_COUNT = 60


def write_range(file, offset, size_bytes, delay_seconds):
    time.sleep(delay_seconds)
    end_offset = offset + size_bytes
    while offset < end_offset:
        offset += os.pwrite(file.fileno(), b"w" * (end_offset - offset), offset)


def run_round(cluster):
    """Returns the name of the errno of each failed write, by file name."""
    writes = [
        (0, "sparse", 470 * MIB + 100, 8 * MIB, 0),
        (1, "remote", 0, 4 * MIB, random.uniform(0, 0.1)),
        *((0, f"local-{index}", 0, MIB, index * 0.005) for index in range(WRITER_COUNT)),
    ]
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(writes)) as executor:
        files = {
            name: stack.enter_context(open(cluster.get_path(index, name), mode, buffering=0))
            for index, name, *_ in writes
            for mode in ["w+b" if name == "sparse" else "wb"]
        }
        files["sparse"].truncate(480 * MIB)
        os.fsync(files["sparse"].fileno())
        for _ in range(0 if IS_CONTROL else HOLE_MIB):
            files["sparse"].read(MIB)
        futures = {
            name: executor.submit(get_outcome, write_range, files[name], *arguments)
            for _, name, *arguments in writes
        }
        outcomes = {name: future.result() for name, future in futures.items()}
        for file in files.values():
            file.truncate(0)
    return {name: outcome for name, outcome in outcomes.items() if outcome != "ok"}


def run_case():
    options = ("--servers=1", "--shards=1", "--mounts=2", "--rtt=2ms", "--capacity=404MiB")
    with start_cluster(*options, "-o", "busy_poll=0") as cluster:
        deadline = time.monotonic() + DURATION_SECONDS
        errors = {}
        while not errors and time.monotonic() < deadline:
            errors = run_round(cluster)
            print(f"errors={errors}")
        return {}, errors


run_reproducer(run_case)
