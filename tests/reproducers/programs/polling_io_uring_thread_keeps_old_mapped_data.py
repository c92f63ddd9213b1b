"""Beside a ring with IORING_SETUP_SQPOLL, a mapping keeps data that another mount has replaced.

Trigger: no fault. A program maps a file, and reads one uncached page of it through the ring. Ten
unrelated requests per second then keep the ring's kernel thread from sleeping. Another mount
overwrites the mapped page, and closes the file.
Expected: afterwards a load returns the new byte, or waits.
Control: the ring has no polling thread.
"""

import mmap
import os
import threading
import time

from support.cluster import start_cluster
from support.files import MIB, PAGE_BYTES, write_file
from support.io_uring import IORING_OP_NOP, IORING_SETUP_SQPOLL, Ring
from support.runner import IS_CONTROL, run_reproducer


def submit_periodically(ring):
    while True:
        ring.submit_request(IORING_OP_NOP, -1, bytearray(1))
        ring.wait_for_result()
        time.sleep(0.1)


def run_case():
    with start_cluster("--servers=1", "--lease=3s", "--rtt=10ms") as cluster:
        write_file(cluster.get_path(1, "file"), b"a" * 4 * MIB)
        descriptor = os.open(cluster.get_path(0, "file"), os.O_RDONLY)
        mapping = mmap.mmap(descriptor, PAGE_BYTES, prot=mmap.PROT_READ)
        assert mapping[:1] == b"a"
        ring = Ring(4, 0 if IS_CONTROL else IORING_SETUP_SQPOLL)
        assert ring.read_data(descriptor, bytearray(PAGE_BYTES), 3 * MIB) == PAGE_BYTES
        threading.Thread(target=submit_periodically, args=(ring,), daemon=True).start()
        write_file(cluster.get_path(1, "file"), b"b", "r+b")
        time.sleep(3)
        reader_id = cluster.start_caller(lambda: mapping[0])
        is_old = cluster.wait_for_caller(reader_id, 5) == ord("a")
        return {"is_old": False}, {"is_old": is_old}


run_reproducer(run_case)
