"""The report of discarded epochs takes the daemon above `memory_limit`.

Trigger: fill the metadata cache of a mount without edges, and cut it off until its session expires
with an unsaved mutation.
Expected: VmHWM stays within the limit. `--control` writes nothing during the cut.
"""
import os
import re
import time
from pathlib import Path

from support.cluster import start_cluster
from support.processes import get_status, run_epochfs
from support.runner import IS_CONTROL, make_outcome, run_reproducer

LIMIT_MIB = int(os.environ.get("LIMIT_MIB", 128))


def read_peak_mib(pid):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) / 1024


def check_memory():
    with start_cluster(
        "--servers=1",
        "--shards=1",
        "--edges=0",
        "--mounts=1",
        "--rtt=2ms",
        "--lease=6s",
        "-o",
        f"memory_limit={LIMIT_MIB}MiB,close=async",
        "-o",
        "busy_poll=0",
    ) as cluster:
        mount, pid = cluster.get_mount_path(0), cluster.pids["mount-0"]
        for directory_index in range(5 * LIMIT_MIB):
            os.mkdir(f"{mount}/{directory_index}")
            for index in range(1000):
                os.mknod(f"{mount}/{directory_index}/source-file-{index}.cpp")
        run_epochfs("flush", mount)
        cluster.partition_nodes("site-0")
        if not IS_CONTROL:
            cluster.start_logged_process(
                "writer",
                "dd",
                "if=/dev/urandom",
                "bs=1M",
                "count=200",
                f"of={mount}/{directory_index}/unsaved",
            )
        time.sleep(4)
        first_peak_mib = read_peak_mib(pid)
        time.sleep(7)
        cluster.heal_partitions()
        time.sleep(8)
        status = get_status(mount)
        assert IS_CONTROL or status["discarded"], status
        peak_mib = read_peak_mib(pid)
        return make_outcome(
            peak_mib <= LIMIT_MIB,
            f"at most {LIMIT_MIB} MiB",
            f"{first_peak_mib:.1f} MiB before the expiry and {peak_mib:.1f} MiB after it",
        )


run_reproducer(check_memory)
