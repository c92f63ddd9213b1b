"""One process with small writes into an existing file takes the daemon far above memory_limit.

Trigger: it overwrites one byte in each 64 KiB block of a file that the disk cache holds.
Expected: the daemon's peak resident size stays within memory_limit.
Control: each write has 32 KiB.
"""

import os

from support.cluster import start_cluster
from support.files import MIB, write_file
from support.processes import read_status_field
from support.runner import IS_CONTROL, make_outcome, run_reproducer

LIMIT_MIB = 64
BLOCK_BYTES = 65536
FILE_BYTES = 200 * MIB


def run_case():
    options = ("--servers=1", "--mounts=1", "--rtt=2ms", "-o", f"memory_limit={LIMIT_MIB}MiB")
    with start_cluster(*options) as cluster:
        path = cluster.get_path(0, "file")
        write_file(path, b"x" * FILE_BYTES)
        cluster.flush_mount(0)
        descriptor = os.open(path, os.O_WRONLY)
        for offset in range(0, FILE_BYTES, BLOCK_BYTES):
            os.pwrite(descriptor, b"y" * (BLOCK_BYTES // 2 if IS_CONTROL else 1), offset)
        os.close(descriptor)
        peak_mib = read_status_field(cluster.pids["mount-0"], "VmHWM") // 1024
        return make_outcome(peak_mib <= LIMIT_MIB, f"at most {LIMIT_MIB} MiB", f"{peak_mib} MiB")


run_reproducer(run_case)
