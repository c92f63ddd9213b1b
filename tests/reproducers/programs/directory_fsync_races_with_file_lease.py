"""An fsync of a directory makes a concurrent F_SETLEASE of an unrelated file fail.

Trigger: no fault. A process has a file open with O_RDWR, reads it, and repeatedly takes and
releases a write lease. Another process repeats fsync on a directory of the same mount.
Expected: each F_SETLEASE succeeds and no lease is broken, because no other program opens the file.
With --refusal, only a failed F_SETLEASE counts.
Control: the fsync is left out.
"""

import fcntl
import os
import signal
import sys
import time

from support.cluster import start_cluster
from support.files import PAGE_BYTES, get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer

DURATION_SECONDS = 10


def repeat_fsync(path):
    descriptor = os.open(path, os.O_RDONLY)
    while not IS_CONTROL:
        os.fsync(descriptor)


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=4ms") as cluster:
        os.mkdir(cluster.get_path(0, "unrelated"))
        write_file(cluster.get_path(0, "file"), b"x" * PAGE_BYTES)
        cluster.start_caller(repeat_fsync, cluster.get_path(0, "unrelated"))
        outcomes = set()
        break_outcome = "ok" if "--refusal" in sys.argv else "SIGIO"
        signal.signal(signal.SIGIO, lambda *_: outcomes.add(break_outcome))
        descriptor = os.open(cluster.get_path(0, "file"), os.O_RDWR)
        deadline = time.monotonic() + DURATION_SECONDS
        while outcomes <= {"ok"} and time.monotonic() < deadline:
            os.pread(descriptor, 1, 0)
            outcomes.add(get_outcome(fcntl.fcntl, descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK))
            get_outcome(fcntl.fcntl, descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK)
        return {"ok"}, outcomes


run_reproducer(run_case)
