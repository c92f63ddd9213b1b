"""While one `rename` waits for a cut office, its mount cannot enter an unrelated directory that
another mount has moved, and the daemon repeats the lookup without a pause.

Trigger: on mount 2, a move of the cut office's `area/job` to `trash` waits. Mount 0 moves
`old/tree` to `new/tree`. Mount 2 has a descriptor of that directory, and reads `new/tree/file`.
Expected: the read succeeds. With --control, the waiting rename stays within `area`.
"""

import os

from support.cluster import start_cluster
from support.files import write_file
from support.processes import read_kernel_stack, require_within
from support.runner import IS_CONTROL, run_reproducer


def count_lookups(cluster):
    return cluster.get_status(2)["kernel"]["request_counts"]["lookup"]


def run_case():
    options = ["--servers=1", "--shards=1", "--sites=2", "--mounts=3", "--edges=1", "--rtt=4ms"]
    with start_cluster(*options, "--lease=3s", "-o", "busy_poll=0") as cluster:
        for name in ("area/job/output", "trash", "old/tree", "new"):
            os.makedirs(cluster.get_path(0, name))
        write_file(cluster.get_path(0, "old/tree/file"), b"data")
        os.open(cluster.get_path(2, "old/tree"), os.O_RDONLY)
        for index in range(70):
            write_file(cluster.get_path(1, f"area/job/output/{index}"), b"")
        cluster.partition_nodes("site-1")
        require_within(lambda: "waits for the edges" in cluster.read_log("server-0"), 60, "expiry")
        target_path = cluster.get_path(2, "area/finished" if IS_CONTROL else "trash/job")
        mover_id = cluster.start_caller(os.rename, cluster.get_path(2, "area/job"), target_path)
        require_within(lambda: "rename" in (read_kernel_stack(mover_id) or ""), 30, "the rename")
        os.rename(cluster.get_path(0, "old/tree"), cluster.get_path(0, "new/tree"))
        first_lookup_count = count_lookups(cluster)
        reader = cluster.start_shell(f"cat {cluster.get_path(2, 'new/tree/file')}")
        output = cluster.get_output(reader, 10)
        print(f"lookup_count={count_lookups(cluster) - first_lookup_count}")
        print(f"kernel stack of the reader: {read_kernel_stack(reader.pid)}")
        cluster.heal_partitions()
        print(f"after the end of the cut: {cluster.get_output(reader, 30)}")
        return "data", output


run_reproducer(run_case)
