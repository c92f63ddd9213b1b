"""The removal of a directory that an idle, cut mount has listed waits for that mount's expiry.

Trigger: mount 0 lists a directory, gets no call for 16 s, and is partitioned. Mount 1 removes the
directory with its file.
Expected: that takes about 5 s, like any other change of what an idle mount has read.
Control: mount 1 removes only the file.
"""

import os
import time

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, make_outcome, run_reproducer

MAX_SECONDS = 12


def run_case():
    with start_cluster("--servers=1") as cluster:
        os.mkdir(cluster.get_path(1, "directory"))
        write_file(cluster.get_path(1, "directory/file"), b"text")
        assert os.listdir(cluster.get_path(0, "directory")) == ["file"]
        time.sleep(16)
        cluster.partition_nodes("mount-0")
        start_time = time.monotonic()
        os.unlink(cluster.get_path(1, "directory/file"))
        if not IS_CONTROL:
            os.rmdir(cluster.get_path(1, "directory"))
        seconds = time.monotonic() - start_time
        return make_outcome(seconds < MAX_SECONDS, f"less than {MAX_SECONDS} s", f"{seconds:.1f} s")


run_reproducer(run_case)
