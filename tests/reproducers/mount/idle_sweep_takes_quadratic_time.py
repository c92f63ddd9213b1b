"""The daemon of an idle mount uses a whole CPU for minutes.

Trigger: one process opens 4,000 files with O_RDWR, reads a byte of each, and then sleeps.
Expected: 40 s later, the daemon uses less than a quarter of a CPU.
Control: the files are opened with O_RDONLY.
"""

import os
import resource
import time
from pathlib import Path

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, make_outcome, run_reproducer

FILE_COUNT = 4000
SAMPLE_SECONDS = 10


def read_cpu_seconds(process_id):
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=2ms") as cluster:
        resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
        paths = [cluster.get_path(0, str(index)) for index in range(FILE_COUNT)]
        for path in paths:
            write_file(path, b"data")
        for path in paths:
            os.read(os.open(path, os.O_RDONLY if IS_CONTROL else os.O_RDWR), 1)
        time.sleep(float(os.environ.get("IDLE_SECONDS", 40)))
        start_seconds = read_cpu_seconds(cluster.pids["mount-0"])
        time.sleep(SAMPLE_SECONDS)
        cpu_share = (read_cpu_seconds(cluster.pids["mount-0"]) - start_seconds) / SAMPLE_SECONDS
        return make_outcome(cpu_share < 0.25, "cpu_share < 0.25", f"cpu_share={cpu_share:.2f}")


run_reproducer(run_case)
