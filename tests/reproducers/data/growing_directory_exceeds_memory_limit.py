"""The daemon grows without a bound beyond memory_limit while one process fills a directory.

Trigger: the process creates files in one directory without a pause. Long names shorten the run.
Expected: the daemon's peak resident size stays within memory_limit.
Control: the same names go into 140 directories, one after the other.
"""

import os
import time

from support.cluster import start_cluster
from support.processes import read_status_field
from support.runner import IS_CONTROL, make_outcome, run_reproducer

LIMIT_MIB = 64
FILE_COUNT = 140_000
BATCH_FILE_COUNT = 1000
ROUND_TRIP_MS = 4


def run_case():
    options = (
        "--servers=1",
        "--mounts=1",
        f"--rtt={ROUND_TRIP_MS}ms",
        "-o",
        f"memory_limit={LIMIT_MIB}MiB",
    )
    with start_cluster(*options) as cluster:
        needs_directory = True
        for first_index in range(0, FILE_COUNT, BATCH_FILE_COUNT):
            if needs_directory:
                os.mkdir(cluster.get_path(0, str(first_index)))
                os.chdir(cluster.get_path(0, str(first_index)))
            start_time = time.monotonic()
            for index in range(first_index, first_index + BATCH_FILE_COUNT):
                os.mknod(f"{index:0240}")
            # Once the daemon has evicted entries, each creation takes a round trip.
            is_evicted = time.monotonic() - start_time > BATCH_FILE_COUNT * ROUND_TRIP_MS / 1000
            needs_directory = IS_CONTROL or is_evicted
            peak_mib = read_status_field(cluster.pids["mount-0"], "VmHWM") // 1024
            if peak_mib > LIMIT_MIB + 8:
                break
        return make_outcome(peak_mib <= LIMIT_MIB, f"at most {LIMIT_MIB} MiB", f"{peak_mib} MiB")


run_reproducer(run_case)
