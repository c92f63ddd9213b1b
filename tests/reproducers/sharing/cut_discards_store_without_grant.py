"""A long office cut discards one store to a private mapping of an existing file.

Trigger: a new mount with disk_cache=0 stores one byte to a mapping of an existing file. That needs
no space, so it has no grant. Reads of another file evict the block from the daemon's memory. The
office, which has edges, is then cut off for longer than the lease.
Expected: after the cut, msync and an unrelated create succeed.
Control: the other file is not read.
"""

import mmap
import os
import time

from support.cluster import start_cluster
from support.files import KIB, MIB, get_outcome, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer

CUT_SECONDS = 10


def run_case():
    options = "memory_limit=64MiB,disk_cache=0"
    with start_cluster("--servers=1", "--mounts=1", "--lease=4s", "-o", options) as cluster:
        start_path = cluster.work_directory / "start"
        # A later child would inherit the descriptor, and its close would write the page back.
        cut = cluster.start_shell(
            f"until [ -e {start_path} ]; do sleep 0.02; done;"
            f"{cluster.binary} cluster partition {cluster.directory} site-0 && sleep {CUT_SECONDS}"
            f"&& {cluster.binary} cluster heal {cluster.directory}"
        )
        write_file(cluster.get_path(0, "file"), os.urandom(MIB))
        write_file(cluster.get_path(0, "large"), os.urandom(80 * MIB))
        cluster.restart_node("mount-0")
        mapping = mmap.mmap(os.open(cluster.get_path(0, "file"), os.O_RDWR), 0)
        mapping[500 * KIB] ^= 1
        if not IS_CONTROL:
            read_file(cluster.get_path(0, "large"))
        start_path.touch()
        assert cut.wait() == 0
        time.sleep(3)
        outcomes = [
            get_outcome(write_file, cluster.get_path(0, "unrelated"), b"data"),
            get_outcome(mapping.flush),
        ]
        print(cluster.get_status(0).get("probes"), cluster.read_log("mount-0"))
        return ["ok", "ok"], outcomes


run_reproducer(run_case)
