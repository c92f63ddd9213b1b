"""Overwrites need no grant, so their garbage takes a server beyond its --disk-limit.

Trigger: a file of 80% of the capacity is overwritten 30 times. --control writes it once.
Expected: the data directory and the ballast stay within the limit.
"""

import os
import subprocess

from support.cluster import start_cluster
from support.files import MIB
from support.runner import IS_CONTROL, Outcome, run_reproducer

LIMIT_MIB = 80
BALLAST_MIB = LIMIT_MIB // 8


def measure_used_mib(path):
    # du fails if a file is deleted meanwhile, but still prints the total.
    result = subprocess.run(["du", "-sm", path], capture_output=True, check=False)
    return int(result.stdout.split()[0]) + BALLAST_MIB


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--edges=0", "--rtt=1ms", "-o", "disk_cache=0"
    ) as cluster:
        command_line = cluster.command_lines["server-0"]
        command_line[command_line.index("--disk-limit") + 1] = f"{LIMIT_MIB}MiB"
        cluster.restart_node("server-0")
        cluster.wait_until_healthy()
        peak_mib = 0
        with open(cluster.get_path(0, "file"), "wb", buffering=0) as file:
            for _ in range(1 if IS_CONTROL else 30):
                os.pwrite(file.fileno(), os.urandom(32 * MIB), 0)
                os.fsync(file.fileno())
                peak_mib = max(peak_mib, measure_used_mib(cluster.get_data_path("server-0")))
                if peak_mib > LIMIT_MIB:
                    break
        return Outcome(peak_mib <= LIMIT_MIB, f"expected at most {LIMIT_MIB} MiB; got {peak_mib}")


run_reproducer(run_case)
