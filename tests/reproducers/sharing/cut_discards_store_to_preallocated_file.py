"""A long office cut discards one store to a private mapping of a preallocated file.

Trigger: a process preallocates 2 MiB, writes the first half, and stores one byte there through a
mapping. The write of another file evicts that block from the daemon's memory. The office, which
has edges, is then cut off for longer than the lease. The mount has disk_cache=0.
Expected: after the cut, msync and an unrelated create succeed.
Control: the file is extended with ftruncate instead of fallocate.
"""

import mmap
import os
import time

from support.cluster import start_cluster
from support.files import KIB, MIB, get_outcome, write_file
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
        descriptor = os.open(cluster.get_path(0, "file"), os.O_RDWR | os.O_CREAT)
        if IS_CONTROL:
            os.ftruncate(descriptor, 2 * MIB)
        else:
            os.posix_fallocate(descriptor, 0, 2 * MIB)
        os.write(descriptor, os.urandom(MIB))
        cluster.flush_mount(0)
        mapping = mmap.mmap(descriptor, 0)
        mapping[500 * KIB] ^= 1
        write_file(cluster.get_path(0, "large"), os.urandom(80 * MIB))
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
