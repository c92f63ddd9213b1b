"""A long office cut discards a small private mapping if another file is written during the cut.

Trigger: a process stores to a mapping of a new 64 KiB file. The office, which has edges, is then
cut off for longer than the lease, and 16 MiB are written to an unrelated file, as in a build.
Expected: that write and the later msync succeed.
Control: nothing is stored to the mapping.
"""

import mmap
import os
import time

from support.cluster import start_cluster
from support.files import KIB, MIB, get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer

FILE_BYTES = 64 * KIB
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
        if not IS_CONTROL:
            mapping[:] = os.urandom(FILE_BYTES)
        start_path.touch()
        time.sleep(0.4)
        outcome = get_outcome(write_file, cluster.get_path(0, "unrelated"), os.urandom(16 * MIB))
        assert cut.wait() == 0
        time.sleep(2)
        return ["ok", "ok"], [outcome, get_outcome(mapping.flush)]


run_reproducer(run_case)
