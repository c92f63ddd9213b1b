"""After one read through a ring with IORING_SETUP_SQPOLL, a chmod on the same mount hangs.

Trigger: no fault, and no other mount has the file open. A program reads one page through O_RDWR.
Ten unrelated requests per second then keep the ring's kernel thread from sleeping.
Expected: a chmod of the file, and one of an unrelated directory, return.
Control: the ring has no polling thread.
"""

import os
import threading
import time

from support.cluster import start_cluster
from support.files import PAGE_BYTES, write_file
from support.io_uring import IORING_OP_NOP, IORING_SETUP_SQPOLL, Ring
from support.runner import IS_CONTROL, run_reproducer

TIMEOUT_SECONDS = 10


def submit_periodically(ring):
    while True:
        ring.submit_request(IORING_OP_NOP, -1, bytearray(1))
        ring.wait_for_result()
        time.sleep(0.1)


def run_case():
    with start_cluster("--servers=1", "--mounts=1") as cluster:
        os.mkdir(cluster.get_path(0, "unrelated"))
        write_file(cluster.get_path(0, "file"), os.urandom(PAGE_BYTES))
        descriptor = os.open(cluster.get_path(0, "file"), os.O_RDWR)
        ring = Ring(4, 0 if IS_CONTROL else IORING_SETUP_SQPOLL)
        assert ring.read_data(descriptor, bytearray(PAGE_BYTES)) == PAGE_BYTES
        threading.Thread(target=submit_periodically, args=(ring,), daemon=True).start()
        results = [
            cluster.run_shell(f"chmod 700 {cluster.get_path(0, name)} && echo ok", TIMEOUT_SECONDS)
            for name in ("unrelated", "file")
        ]
        return ["ok", "ok"], results


run_reproducer(run_case)
