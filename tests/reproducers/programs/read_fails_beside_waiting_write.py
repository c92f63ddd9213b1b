"""A read of saved data fails with EIO, because a write to another page waits for its buffer.

Trigger: a process of mount 0 writes the first page of `output` through an O_RDWR descriptor, from a
mapping of `input`. Its page fault waits, because mount 2 has the lease of `input` and is paused for
less than its lease period. Mount 1 appends to `output`, and mount 0 then reads the appended data.
Expected: the read returns that data, at once or after the write.
Control: the write uses a copy of the mapping, so it does not wait.
"""

import mmap
import os
import signal
import threading
import time

from support.cluster import start_cluster
from support.files import PAGE_BYTES, get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer

PAUSE_SECONDS = 10


def run_case():
    with start_cluster("--servers=1", "--mounts=3") as cluster:
        for name in ("input", "output"):
            write_file(cluster.get_path(0, name), b"a" * 2 * PAGE_BYTES)
        source = os.open(cluster.get_path(0, "input"), os.O_RDONLY)
        mapping = mmap.mmap(source, PAGE_BYTES, prot=mmap.PROT_READ)
        buffer = mapping[:] if IS_CONTROL else mapping
        writer = os.open(cluster.get_path(0, "output"), os.O_RDWR)
        reader = os.open(cluster.get_path(0, "output"), os.O_RDONLY)
        write_file(cluster.get_path(2, "input"), b"b", "ab")
        cluster.send_signal("mount-2", signal.SIGSTOP)
        cluster.start_caller(lambda: os.pwrite(writer, buffer, 0) - PAGE_BYTES)
        threading.Timer(PAUSE_SECONDS, cluster.send_signal, ("mount-2", signal.SIGCONT)).start()
        time.sleep(0.5)
        write_file(cluster.get_path(1, "output"), b"c" * 2 * PAGE_BYTES, "ab")
        return "ok", get_outcome(os.pread, reader, PAGE_BYTES, 2 * PAGE_BYTES)


run_reproducer(run_case)
