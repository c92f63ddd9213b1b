"""After a discard, a descriptor from before it returns the old content instead of EIO.

Trigger: a process has read an unsaved change through an O_RDONLY descriptor. The daemon has no
edges and is paused beyond its lease, which discards that change. Before `recover`, the file is
opened again and read.

Expected: the old descriptor still gives EIO. The control omits the second `open`.
"""

import os
import signal
import time

from support.cluster import start_cluster
from support.files import get_outcome, read_file, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--lease=2s") as cluster:
        path = cluster.get_path(0, "file")
        write_file(path, b"old")
        write_descriptor, read_descriptor = os.open(path, os.O_WRONLY), os.open(path, os.O_RDONLY)
        os.write(write_descriptor, b"new")
        assert os.pread(read_descriptor, 3, 0) == b"new"
        cluster.send_signal("mount-0", signal.SIGSTOP)
        time.sleep(4)
        cluster.send_signal("mount-0", signal.SIGCONT)
        require_within(lambda: cluster.count_sessions(0) > 1, 30, "a new session")
        assert get_outcome(os.pread, read_descriptor, 3, 0) == "EIO"
        if not IS_CONTROL:
            read_file(path)
        outcome = get_outcome(os.pread, read_descriptor, 3, 0)
        return "EIO", os.pread(read_descriptor, 3, 0) if outcome == "ok" else outcome


if __name__ == "__main__":
    run_reproducer(run_case)
