"""A long office cut discards the stores to a large mapping that no other mount uses.

Trigger: a process fills a mapping of a new 64 MiB file, as a linker does. The office, which has
edges, is then cut off for longer than the lease.
Expected: after the cut, msync succeeds, and so does the creation of an unrelated file.
Control: the file has 64 KiB.
"""

import mmap
import os
import time

from support.cluster import start_cluster
from support.files import KIB, MIB, get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer

FILE_BYTES = 64 * (KIB if IS_CONTROL else MIB)
CUT_SECONDS = 9


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--lease=4s") as cluster:
        start_path = cluster.work_directory / "start"
        # A later child would inherit the descriptor, and its close would write the pages back.
        cut = cluster.start_shell(
            f"until [ -e {start_path} ]; do sleep 0.02; done;"
            f"{cluster.binary} cluster partition {cluster.directory} site-0 && sleep {CUT_SECONDS}"
            f"&& {cluster.binary} cluster heal {cluster.directory}"
        )
        descriptor = os.open(cluster.get_path(0, "file"), os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, FILE_BYTES)
        cluster.flush_mount(0)
        mapping = mmap.mmap(descriptor, FILE_BYTES)
        mapping[:] = os.urandom(FILE_BYTES)
        start_path.touch()
        assert cut.wait() == 0
        time.sleep(2)
        return ["ok", "ok"], [
            get_outcome(mapping.flush),
            get_outcome(write_file, cluster.get_path(0, "unrelated"), b"x"),
        ]


run_reproducer(run_case)
