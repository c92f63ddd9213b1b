"""On Linux 6.1, a read of a file of mode `a+` succeeds without filling its buffer.

Trigger: no fault. One thread reads a file through O_RDWR | O_APPEND, without O_DIRECT. While it
waits for the server, another thread calls fork, and then changes a variable outside the buffer but
in its page, as happens on a heap.
Expected: the buffer has the content of the file.
With --io-uring, the thread reads through io_uring.
Control: the descriptor lacks O_APPEND.
"""

import mmap
import os
import sys
import threading

from support.cluster import start_cluster
from support.files import PAGE_BYTES, write_file
from support.io_uring import Ring
from support.processes import read_kernel_stack, require_within
from support.runner import IS_CONTROL, run_reproducer

CONTENT = b"saved record\n" * 100
BUFFER_OFFSET = 64


def read_into_buffer(descriptor, buffer):
    if "--io-uring" in sys.argv:
        return Ring(4).read_data(descriptor, buffer)
    return os.readv(descriptor, [buffer])


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--rtt=300ms") as cluster:
        path = cluster.get_path(0, "log")
        write_file(path, b"")
        descriptor = os.open(path, os.O_RDWR | (0 if IS_CONTROL else os.O_APPEND))
        write_file(cluster.get_path(1, "log"), CONTENT)
        heap = memoryview(mmap.mmap(-1, PAGE_BYTES, flags=mmap.MAP_PRIVATE))
        buffer = heap[BUFFER_OFFSET:]
        results = []
        reader = threading.Thread(
            target=lambda: results.append(read_into_buffer(descriptor, buffer))
        )
        reader.start()
        require_within(lambda: "fuse" in read_kernel_stack(reader.native_id), 10, "the read", 0.005)
        if os.fork() == 0:
            os._exit(0)
        heap[0] = 1
        reader.join()
        assert results == [len(CONTENT)]
        wrong_count = sum(actual != expected for actual, expected in zip(buffer, CONTENT))
        return "0 wrong bytes", f"{wrong_count} wrong bytes"


run_reproducer(run_case)
