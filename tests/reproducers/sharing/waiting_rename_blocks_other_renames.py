"""A `rename` between two directories waits behind another `rename` of its mount.

Trigger: mount 0 is cut off while it holds `held`. Mount 1 moves a file into that directory, which
waits for the expiry. It then moves another file between two directories of its own.
Expected: the second rename waits for nobody.
Control: the second rename stays within one directory.
"""

import os
import time

from support.cluster import start_cluster
from support.files import write_file
from support.processes import read_kernel_stack, require_within
from support.runner import IS_CONTROL, make_outcome, run_reproducer

MAX_SECONDS = 5


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--rtt=4ms") as cluster:
        os.mkdir(cluster.get_path(0, "held"))
        for name in ("outbox", "source", "target"):
            os.mkdir(cluster.get_path(1, name))
            write_file(cluster.get_path(1, f"{name}/{name}"), b"")
        cluster.flush_mount(1)
        os.listdir(cluster.get_path(1, "held"))
        os.listdir(cluster.get_path(0, "held"))
        cluster.partition_nodes("mount-0")
        mover_id = cluster.start_caller(
            os.rename, cluster.get_path(1, "outbox/outbox"), cluster.get_path(1, "held/file")
        )
        require_within(lambda: "fuse_rename" in (read_kernel_stack(mover_id) or ""), 10, "a wait")
        start_time = time.monotonic()
        target_name = "source/new" if IS_CONTROL else "target/new"
        os.rename(cluster.get_path(1, "source/source"), cluster.get_path(1, target_name))
        seconds = time.monotonic() - start_time
        return make_outcome(seconds < MAX_SECONDS, f"less than {MAX_SECONDS} s", f"{seconds:.1f} s")


run_reproducer(run_case)
