"""On a full file system, a read of saved data in a file that nobody maps fails with ENOSPC.

Trigger: no fault. A program on one mount reads 40 holes of its mapped file, and stores one byte in
each. Another mount then opens an unrelated file with O_RDWR, and reads its header of 100 bytes,
which precedes a hole.
Expected: the read returns the header.
Control: the first program only reads.
"""

import mmap
import os
import resource

from support.cluster import start_cluster
from support.files import BLOCK_BYTES, KIB, MIB, get_outcome
from support.runner import IS_CONTROL, run_reproducer
from support.space import fill_file_system, write_ranges

STORE_COUNT = 40


def store_byte(path, offset):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        if get_outcome(os.pread, file.fileno(), 1, offset) == "ok" and not IS_CONTROL:
            mapping[offset] = 1


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=2ms", "--capacity=16MiB") as cluster:
        mapped_path, unrelated_path = cluster.get_path(0, "mapped"), cluster.get_path(1, "other")
        for path in (mapped_path, unrelated_path):
            with open(path, "wb") as file:
                file.write(b"x" * 100)
                file.truncate(4 * STORE_COUNT * BLOCK_BYTES)
        with open(cluster.get_path(1, "small-writes"), "wb") as file:
            fill_file_system(cluster)
            write_ranges(file.fileno(), [(offset, KIB) for offset in range(0, MIB, KIB)])
        exit_codes = []
        for offset in range(BLOCK_BYTES - 1, os.path.getsize(mapped_path), BLOCK_BYTES):
            caller_id = cluster.start_caller(store_byte, mapped_path, offset)
            exit_codes.append(cluster.wait_for_caller(caller_id, 60))
            if exit_codes.count(0) == STORE_COUNT:  # The other stores have raised SIGBUS.
                break
        with open(unrelated_path, "r+b") as file:
            return "ok", get_outcome(os.pread, file.fileno(), 100, 0)


run_reproducer(run_case)
