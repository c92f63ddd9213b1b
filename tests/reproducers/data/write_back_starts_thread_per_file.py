"""The write-back of many mapped files starts a thread for each, and exceeds memory_limit.

Trigger: a process has stored to mappings of 900 files, and calls fsync on a directory. The office
link has 100 Mbit/s. There is no fault.
Expected: the daemon stays within memory_limit, with far fewer threads than files.
Control: the process calls msync on each mapping first.
"""

import mmap
import os

from support.cluster import start_cluster
from support.processes import read_status_field
from support.runner import IS_CONTROL, make_outcome, run_reproducer

LIMIT_MIB = 64
MAX_THREAD_COUNT = 200
FILE_COUNT = 900
FILE_BYTES = 65536


def create_mapping(path):
    with open(path, "x+b") as file:
        file.truncate(FILE_BYTES)
        return mmap.mmap(file.fileno(), FILE_BYTES)


def run_case():
    options = ("--servers=1", "--mounts=1", "--rtt=2ms", "--bandwidth=100Mbit")
    with start_cluster(*options, "-o", f"memory_limit={LIMIT_MIB}MiB") as cluster:
        mappings = [create_mapping(cluster.get_path(0, str(index))) for index in range(FILE_COUNT)]
        for mapping in mappings:
            mapping[:] = os.urandom(FILE_BYTES)
            if IS_CONTROL:
                mapping.flush()
        os.fsync(os.open(cluster.get_path(0), os.O_RDONLY))
        peak_mib = read_status_field(cluster.pids["mount-0"], "VmHWM") // 1024
        thread_count = read_status_field(cluster.pids["mount-0"], "Threads")
        return make_outcome(
            peak_mib <= LIMIT_MIB and thread_count <= MAX_THREAD_COUNT,
            f"at most {LIMIT_MIB} MiB and {MAX_THREAD_COUNT} threads",
            f"{peak_mib} MiB and {thread_count} threads",
        )


run_reproducer(run_case)
