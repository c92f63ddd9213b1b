"""A load within the size that fstat has returned raises SIGBUS, although the file only grows.

Trigger: one mount, and no fault. A process extends a file through an O_RDWR descriptor. Another
repeatedly calls fstat, maps that many bytes read-only, and loads the last one. fstat can return the
new size before the writer has stored it in the kernel's inode.
Expected: the reader exits normally.
Control: the writer uses O_WRONLY. With --local the file is on the local disk instead.
"""

import mmap
import os
import signal
import sys
import time

from support.cluster import start_cluster
from support.files import PAGE_BYTES, write_file
from support.runner import IS_CONTROL, run_reproducer

DURATION_SECONDS = 20


def extend_file(path):
    descriptor = os.open(path, os.O_WRONLY if IS_CONTROL else os.O_RDWR)
    while True:
        os.write(descriptor, b"x" * 2 * PAGE_BYTES)
        time.sleep(0.002)


def load_last_bytes(path):
    descriptor = os.open(path, os.O_RDONLY)
    deadline, mapped_bytes = time.monotonic() + DURATION_SECONDS, 0
    while time.monotonic() < deadline:
        if (size_bytes := os.fstat(descriptor).st_size) > mapped_bytes:
            with mmap.mmap(descriptor, size_bytes, prot=mmap.PROT_READ) as mapping:
                assert mapping[-1:] == b"x"
            mapped_bytes = size_bytes


def run_case():
    with start_cluster("--servers=1", "--mounts=1") as cluster:
        directory = cluster.work_directory if "--local" in sys.argv else cluster.get_path(0)
        path = f"{directory}/log"
        write_file(path, b"")
        cluster.start_caller(extend_file, path)
        reader_id = cluster.start_caller(load_last_bytes, path)
        exit_code = cluster.wait_for_caller(reader_id, DURATION_SECONDS + 30)
        assert exit_code in (0, -signal.SIGBUS), exit_code
        return "a normal exit", "SIGBUS" if exit_code else "a normal exit"


run_reproducer(run_case)
