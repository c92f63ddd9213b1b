"""An io_uring write with RWF_NOAPPEND lands at the end of the file instead of at its offset.

Trigger: the descriptor has O_APPEND, and the offset is the size that the mount knows. Another mount
appends without a pause. The program clears the submission entry once it has been submitted.
Expected: each write that succeeds is at its offset.
Control: the entry stays intact.
"""

import os
import time

from support import io_uring
from support.cluster import start_cluster
from support.files import read_file, write_file
from support.runner import IS_CONTROL, run_reproducer

RWF_NOAPPEND = 0x20


def append_without_pause(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(descriptor, b"remote\n")


def run_case():
    with start_cluster("--servers=1", "--rtt=10ms") as cluster:
        path = cluster.get_path(0, "log")
        write_file(path, b"")
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
        cluster.start_caller(append_without_pause, cluster.get_path(1, "log"))
        ring = io_uring.Ring(1)
        records = {}
        for index in range(20):
            record, offset = bytearray(b"local%02d" % index), os.fstat(descriptor).st_size
            time.sleep(index * 0.002)
            ring.submit_request(
                io_uring.IORING_OP_WRITE, descriptor, record, offset, write_flags=RWF_NOAPPEND
            )
            if not IS_CONTROL:
                ring.entries[: io_uring.ENTRY_BYTES] = bytes(io_uring.ENTRY_BYTES)
            if ring.wait_for_result() == len(record):
                records[offset] = record
        content = read_file(path)
        print(f"written_count={len(records)}")
        return 0, sum(not content.startswith(record, offset) for offset, record in records.items())


run_reproducer(run_case)
