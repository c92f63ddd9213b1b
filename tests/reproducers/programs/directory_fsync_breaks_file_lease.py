"""An fsync of a directory breaks the F_SETLEASE of an unrelated file, and SIGIO kills its holder.

Trigger: no fault. A process has a file open with O_RDWR, reads it, and holds a write lease. Another
process calls fsync on an unrelated directory of the same mount. No program opens the file.
Expected: the holder keeps its lease and gets no signal, as on ext4.
Control: the fsync is left out.
"""

import fcntl
import os
import time

from support.cluster import start_cluster
from support.files import PAGE_BYTES, write_file
from support.runner import IS_CONTROL, run_reproducer


def hold_lease(path, pipe_descriptor):
    descriptor = os.open(path, os.O_RDWR)
    os.read(descriptor, PAGE_BYTES)
    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    os.write(pipe_descriptor, b"x")
    time.sleep(3)
    assert fcntl.fcntl(descriptor, fcntl.F_GETLEASE) == fcntl.F_WRLCK


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=4ms") as cluster:
        os.mkdir(cluster.get_path(0, "unrelated"))
        write_file(cluster.get_path(0, "file"), b"x" * PAGE_BYTES)
        read_end, write_end = os.pipe()
        caller_id = cluster.start_caller(hold_lease, cluster.get_path(0, "file"), write_end)
        os.close(write_end)
        assert os.read(read_end, 1) == b"x"
        if not IS_CONTROL:
            os.fsync(os.open(cluster.get_path(0, "unrelated"), os.O_RDONLY))
        return "exit code 0", f"exit code {cluster.wait_for_caller(caller_id, 20)}"


run_reproducer(run_case)
