"""A scan that starts during a compaction keeps its inputs, so a server exceeds its --disk-limit.

Trigger: random overwrites of a file of 95% of the capacity, beside a repeated fsck. It is a race.
With --control the file is not overwritten.
Expected: the data directory and the ballast stay within the limit.
"""

import os
import random
import time

from support.cluster import start_cluster
from support.files import KIB, MIB, write_random_file
from support.processes import run_command, run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer

LIMIT_MIB = 200
BALLAST_MIB = LIMIT_MIB // 8
FILE_BYTES = 95 * MIB
WRITE_BYTES = 32 * KIB
LOAD_SECONDS = 20


def overwrite_file(path):
    descriptor = os.open(path, os.O_WRONLY)
    while not IS_CONTROL:
        for _ in range(1000):
            offset = random.randrange(0, FILE_BYTES, WRITE_BYTES)
            os.pwrite(descriptor, os.urandom(WRITE_BYTES), offset)
        os.fsync(descriptor)


def repeat_fsck(path):
    while True:
        run_epochfs("fsck", path)
        time.sleep(0.5)


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--edges=0", "--rtt=1ms", "-o", "disk_cache=0,busy_poll=0"
    ) as cluster:
        command_line = cluster.command_lines["server-0"]
        command_line[command_line.index("--disk-limit") + 1] = f"{LIMIT_MIB}MiB"
        cluster.restart_node("server-0")
        cluster.wait_until_healthy()
        write_random_file(cluster.get_path(0, "file"), FILE_BYTES)
        cluster.start_caller(overwrite_file, cluster.get_path(0, "file"))
        cluster.start_caller(repeat_fsck, cluster.get_path(1))
        peak_mib, deadline = 0, time.monotonic() + LOAD_SECONDS
        while peak_mib <= LIMIT_MIB and time.monotonic() < deadline:
            result = run_command("du", "-sm", cluster.get_data_path("server-0"), check=False)
            peak_mib = max(peak_mib, int(result.stdout.split()[0]) + BALLAST_MIB)
            time.sleep(0.05)
        return Outcome(peak_mib <= LIMIT_MIB, f"expected at most {LIMIT_MIB} MiB; got {peak_mib}")


run_reproducer(run_case)
