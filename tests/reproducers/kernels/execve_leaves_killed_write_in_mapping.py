"""On Linux 6.12, a mapping keeps the data of a write that another thread's execve ends.

Trigger: a thread writes through O_RDWR to a page that another process has mapped. Before the daemon
has read that request, the main thread calls execve. The daemons are paused to force that order.
Expected: once the process has exited, the mapping matches the file.
With --exit, the main thread calls _exit. With --control, SIGKILL ends the process.
"""

import mmap
import os
import signal
import sys
import threading
import time

from support.cluster import start_cluster
from support.files import PAGE_BYTES, read_file, write_file
from support.processes import read_kernel_stack, require_within
from support.runner import IS_CONTROL, run_reproducer


def write_from_mapping(cluster):
    """The fault in the buffer lies between the GETXATTR of the write and its WRITE."""

    def wait_for_frame(name):
        require_within(lambda: name in read_kernel_stack(writer.native_id), 10, name)

    descriptor = os.open(cluster.get_path(0, "file"), os.O_RDWR)
    source = os.open(cluster.get_path(1, "buffer"), os.O_RDONLY)
    buffer = mmap.mmap(source, 0, prot=mmap.PROT_READ)
    os.pwrite(descriptor, b".", 0)
    (cluster.work_directory / "written").touch()
    require_within((cluster.work_directory / "loaded").exists, 30, "the load")
    cluster.send_signal("mount-1", signal.SIGSTOP)
    time.sleep(0.5)
    writer = threading.Thread(target=os.pwrite, args=(descriptor, buffer, 0))
    writer.start()
    wait_for_frame("folio_wait")
    cluster.send_signal("mount-0", signal.SIGSTOP)
    time.sleep(0.5)
    cluster.send_signal("mount-1", signal.SIGCONT)
    wait_for_frame("request_wait_answer")
    (cluster.work_directory / "waiting").touch()
    if IS_CONTROL:
        os.kill(os.getpid(), signal.SIGKILL)
    elif "--exit" not in sys.argv:
        os.execv("/usr/bin/true", ["true"])


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--edges=0", "--rtt=1ms") as cluster:
        write_file(cluster.get_path(0, "file"), b"." * PAGE_BYTES)
        write_file(cluster.get_path(1, "buffer"), b"w")
        mapping = mmap.mmap(os.open(cluster.get_path(0, "file"), os.O_RDWR), 0)
        caller_id = cluster.start_caller(write_from_mapping, cluster)
        require_within((cluster.work_directory / "written").exists, 30, "the first write")
        assert mapping[:1] == b"."
        (cluster.work_directory / "loaded").touch()
        require_within((cluster.work_directory / "waiting").exists, 30, "the WRITE")
        time.sleep(1)
        cluster.send_signal("mount-0", signal.SIGCONT)
        assert cluster.wait_for_caller(caller_id, 30) is not None
        time.sleep(3)
        loaded_byte = mapping[:1]
        return read_file(cluster.get_path(1, "file"))[:1], loaded_byte


run_reproducer(run_case)
