"""After the daemon is killed, sendfile and mapped loads return replaced data without an error.

Trigger: a program on mount 1 has read and mapped a file. The daemon of mount 1 gets SIGKILL; its
watchdog does not. After that session has expired, mount 0 overwrites the file and closes it.
Expected: sendfile and a load return the new data or fail.
Control: the daemon gets SIGTERM.
"""

import contextlib
import mmap
import os
import resource
import signal
import time

from support.cluster import start_cluster
from support.files import write_file
from support.processes import run_epochfs
from support.runner import IS_CONTROL, run_reproducer


def read_in_child(copy_to_descriptor):
    """Returns the copied bytes, which are empty after an error or SIGBUS."""
    read_end, write_end = os.pipe()
    child_id = os.fork()
    if child_id == 0:
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        with contextlib.suppress(OSError):
            copy_to_descriptor(write_end)
        os._exit(0)
    os.close(write_end)
    os.waitpid(child_id, 0)
    with open(read_end, "rb") as pipe:
        return pipe.read()


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--lease=4s") as cluster:
        write_file(cluster.get_path(0, "file"), b"old")
        run_epochfs("flush", cluster.get_path(0))
        # The descriptor stays open, because its close fails without a daemon.
        descriptor = os.open(cluster.get_path(1, "file"), os.O_RDONLY)
        with mmap.mmap(descriptor, 3, prot=mmap.PROT_READ) as mapping:
            assert mapping[:] == b"old"
            os.kill(cluster.pids["mount-1"], signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
            write_file(cluster.get_path(0, "file"), b"new", "r+b")
            time.sleep(10)
            results = {
                "load": read_in_child(lambda output: os.write(output, mapping[:])),
                "sendfile": read_in_child(lambda output: os.sendfile(output, descriptor, 0, 3)),
            }
        print(results)
        return "old data from []", f"old data from {[k for k in results if results[k] == b'old']}"


run_reproducer(run_case)
