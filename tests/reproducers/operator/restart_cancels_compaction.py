"""A server that restarts just after a deletion keeps the deleted data on its disk.

Trigger: all files are deleted, and the server restarts before its collector has finished.
Expected: its store shrinks within 15 s, because compaction starts "within seconds".
Control: the server restarts before the deletion.
"""

import os
import time

from support.cluster import start_cluster
from support.processes import run_command, wait_until
from support.runner import IS_CONTROL, make_outcome, run_reproducer

FILE_MIB = 200
MAX_REMAINING_MIB = 50
ROUND_COUNT = 3


def run_case():
    with start_cluster(
        *("--servers=1", "--shards=1", "--mounts=1", "--edges=0", "--rtt=1ms"),
        *("-o", "busy_poll=0,disk_cache=0"),
    ) as cluster:
        store_path = cluster.get_data_path("server-0") / "shard-0/current/store"
        path = cluster.get_mount_path(0) / "file"

        def measure_store_mib():
            return int(run_command("du", "-sm", store_path, check=False).stdout.split()[0])

        for _ in range(ROUND_COUNT):
            path.write_bytes(os.urandom(FILE_MIB << 20))
            cluster.flush_mount(0)
            if IS_CONTROL:
                cluster.restart_node("server-0")
            path.unlink()
            cluster.flush_mount(0)
            time.sleep(0.2)
            if not IS_CONTROL:
                cluster.restart_node("server-0")
            if not wait_until(lambda: measure_store_mib() <= MAX_REMAINING_MIB, 15, 0.5):
                break
        size_mib = measure_store_mib()
        print(cluster.run_mount_command("fsck", 0).stdout)
        return make_outcome(
            size_mib <= MAX_REMAINING_MIB, f"at most {MAX_REMAINING_MIB} MiB", size_mib
        )


run_reproducer(run_case)
