"""An io_uring append that follows a linked request overwrites another mount's saved records.

Trigger: no fault. One process per mount appends records through O_WRONLY | O_DIRECT with
RWF_APPEND. Each append is linked behind a short timeout, so the kernel issues it while the thread
is in another system call. With --writing, that call is a write to another file.
Expected: the file has every record whose write has succeeded.
Control: the thread waits in io_uring_enter instead.
"""

import errno
import mmap
import os
import struct
import sys
import time

from support.cluster import start_cluster
from support.files import PAGE_BYTES, read_file, write_file
from support.io_uring import IORING_OP_WRITE, SYS_IO_URING_ENTER, Ring, call_kernel, get_address
from support.runner import IS_CONTROL, run_reproducer

IORING_OP_TIMEOUT = 11
IOSQE_IO_HARDLINK = 8
RECORD_COUNT = 40
ENTRY_FORMAT = "BBHiqQII32x"


def append_record(ring, descriptor, record):
    timeout = bytearray(struct.pack("qq", 0, 2_000_000))
    entries = [
        (IORING_OP_TIMEOUT, IOSQE_IO_HARDLINK, 0, -1, 0, get_address(timeout), 1, 0),
        (IORING_OP_WRITE, 0, 0, descriptor, 0, get_address(record), len(record), os.RWF_APPEND),
    ]
    for index, fields in enumerate(entries):
        struct.pack_into(ENTRY_FORMAT, ring.entries, index * struct.calcsize(ENTRY_FORMAT), *fields)
        ring.words[ring.array_index + index] = index
    ring.words[ring.tail_index] += len(entries)
    call_kernel(SYS_IO_URING_ENTER, ring.descriptor, len(entries), 0, 0, 0, 0)
    if "--writing" in sys.argv:
        with open(os.devnull, "wb", buffering=0) as sink:
            while ring.words[ring.completion_tail_index] - ring.words[ring.head_index] < len(
                entries
            ):
                os.writev(sink.fileno(), [b"x"] * 1000)
    elif not IS_CONTROL:
        time.sleep(0.005)
    return [ring.wait_for_result() for _ in entries][-1]


def append_records(path, first_value):
    descriptor = os.open(path, os.O_WRONLY | os.O_DIRECT)
    ring = Ring(2)
    record = mmap.mmap(-1, PAGE_BYTES)
    for value in range(first_value, first_value + RECORD_COUNT):
        record[:] = bytes([value]) * PAGE_BYTES
        while (result := append_record(ring, descriptor, record)) == -errno.ESTALE:
            pass
        assert result == PAGE_BYTES, f"result={result}"
        os.fsync(descriptor)


def run_case():
    with start_cluster("--servers=1", "--rtt=10ms") as cluster:
        write_file(cluster.get_path(0, "log"), b"")
        caller_ids = [
            cluster.start_caller(append_records, cluster.get_path(index, "log"), 100 * index + 1)
            for index in range(2)
        ]
        assert [cluster.wait_for_caller(caller_id, 100) for caller_id in caller_ids] == [0, 0]
        values = set(read_file(cluster.get_path(0, "log"))) - {0}
        return f"{2 * RECORD_COUNT} records", f"{len(values)} records"


run_reproducer(run_case)
