"""A process that has only opened a file for reading survives SIGKILL during an office cut.

Trigger: a process has loaded from a shared mapping of a file that another mount wrote. The office
is cut off, and the ftruncate of that process waits. A `sleep` with a read-only descriptor of the
file is killed.
Expected: `sleep` exits within 10 s.
Control: there is no ftruncate.
With --writable that descriptor has O_RDWR.
"""

import mmap
import os
import subprocess
import sys
import time

from support.cluster import start_cluster
from support.files import MIB, write_file
from support.runner import IS_CONTROL, run_reproducer

TIMEOUT_SECONDS = 10


def truncate_during_cut(cluster, ready_descriptor):
    descriptor = os.open(cluster.get_path(0, "file"), os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    assert mapping[:1] == b"a"
    time.sleep(1)
    cluster.partition_nodes("site-0")
    os.write(ready_descriptor, b"x")
    if not IS_CONTROL:
        os.ftruncate(descriptor, 10)
    time.sleep(3 * TIMEOUT_SECONDS)


def run_case():
    with start_cluster("--servers=1", "--lease=4s", "-o", "busy_poll=0") as cluster:
        write_file(cluster.get_path(1, "file"), b"a" * MIB)
        cluster.flush_mount(1)
        with open(cluster.get_path(0, "file"), "r+b" if "--writable" in sys.argv else "rb") as file:
            reader = cluster.start_process("sleep", 1000, stdin=file)
        read_descriptor, write_descriptor = os.pipe()
        cluster.start_caller(truncate_during_cut, cluster, write_descriptor)
        os.read(read_descriptor, 1)
        time.sleep(1)
        reader.kill()
        try:
            reader.wait(TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            return "exited", "blocked"
        finally:
            cluster.heal_partitions()
        return "exited", "exited"


run_reproducer(run_case)
