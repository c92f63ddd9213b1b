"""`flock -w 1` on a descriptor that is open for appending ignores its timeout during an office cut.

Trigger: mount 0 has a log open for appending. Mount 1 in another office appends to it without a
lock, and that office is then cut off. Mount 0 runs `flock -w 1` on its descriptor.
Expected: the handled signal of the timeout ends the call, so the command exits within 15 s.
Control: the descriptor is read-only.
"""

import os
import subprocess
import time

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, run_reproducer

TIMEOUT_SECONDS = 15


def run_case():
    with start_cluster("--servers=1", "--sites=2", "--lease=4s", "-o", "busy_poll=0") as cluster:
        write_file(cluster.get_path(1, "log"), b"a")
        flags = os.O_RDONLY if IS_CONTROL else os.O_WRONLY | os.O_APPEND
        descriptor = os.open(cluster.get_path(0, "log"), flags)
        for option in ("--exclusive", "--unlock"):
            subprocess.run(["flock", option, str(descriptor)], pass_fds=[descriptor], check=True)
        write_file(cluster.get_path(1, "log"), b"b", "ab")
        cluster.partition_nodes("site-1")
        start_time = time.monotonic()
        process = cluster.start_process("flock", "-w", 1, descriptor, pass_fds=[descriptor])
        try:
            exit_code = process.wait(TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            return "returned", "blocked"
        print(f"{exit_code=} after {time.monotonic() - start_time:.1f} s")
        return "returned", "returned"


run_reproducer(run_case)
