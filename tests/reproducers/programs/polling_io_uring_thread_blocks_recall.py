"""One read through a ring with IORING_SETUP_SQPOLL blocks recalls, and then its whole mount.

Trigger: no fault. A program reads one uncached page through O_RDONLY. Ten unrelated requests per
second then keep the ring's kernel thread from sleeping. Another mount writes to the file.
Expected: the write returns, the reader's session survives, and its mount keeps working.
Control: the ring has no polling thread.
"""

import os
import threading
import time

from support.cluster import start_cluster
from support.files import MIB, PAGE_BYTES, write_file
from support.io_uring import IORING_OP_NOP, IORING_SETUP_SQPOLL, Ring
from support.runner import IS_CONTROL, run_reproducer

TIMEOUT_SECONDS = 20


def submit_periodically(ring):
    while True:
        ring.submit_request(IORING_OP_NOP, -1, bytearray(1))
        ring.wait_for_result()
        time.sleep(0.1)


def run_case():
    with start_cluster("--servers=1", "--lease=3s", "--rtt=10ms") as cluster:
        write_file(cluster.get_path(1, "file"), os.urandom(4 * MIB))
        descriptor = os.open(cluster.get_path(0, "file"), os.O_RDONLY)
        ring = Ring(4, 0 if IS_CONTROL else IORING_SETUP_SQPOLL)
        assert ring.read_data(descriptor, bytearray(PAGE_BYTES), 3 * MIB) == PAGE_BYTES
        threading.Thread(target=submit_periodically, args=(ring,), daemon=True).start()
        scripts = {
            "write": f"echo x >> {cluster.get_path(1, 'file')} && echo ok",
            "mkdir": f"mkdir {cluster.get_path(0, 'unrelated')} && echo ok",
        }
        actual = {
            name: cluster.run_shell(script, TIMEOUT_SECONDS) for name, script in scripts.items()
        }
        actual["has_expired"] = "lease expired" in cluster.read_log("mount-0")
        return {"write": "ok", "mkdir": "ok", "has_expired": False}, actual


run_reproducer(run_case)
