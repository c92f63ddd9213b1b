"""After a session has expired without loss, an append under a new flock reports a wrong offset.

Trigger: mount 0 has a log open for appending, without a lock. Its office is cut off for longer than
the lease, and mount 1 appends meanwhile. Mount 0 calls flock, which returns after the cut.
Expected: after its append, the offset is the end of its record.
Control: there is no cut.
"""

import fcntl
import os
import threading
import time

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer

RECORD_BYTES = 100


def append_record(descriptor):
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.write(descriptor, bytes(RECORD_BYTES))
    offset = os.lseek(descriptor, 0, os.SEEK_CUR)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    return offset


def run_case():
    with start_cluster("--servers=1", "--sites=2", "--lease=3s") as cluster:
        flags = os.O_WRONLY | os.O_APPEND | os.O_CREAT
        descriptors = [os.open(cluster.get_path(index, "log"), flags) for index in range(2)]
        for index in range(4):
            append_record(descriptors[index % 2])
        if not IS_CONTROL:
            cluster.partition_nodes("site-0")
            time.sleep(6)
        append_record(descriptors[1])
        threading.Timer(1, cluster.heal_partitions).start()
        return 6 * RECORD_BYTES, append_record(descriptors[0])


run_reproducer(run_case)
