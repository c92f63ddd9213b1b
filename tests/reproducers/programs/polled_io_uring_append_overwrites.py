"""RWF_APPEND through io_uring overwrites another mount's saved record if the program is busy.

Trigger: the kernel starts the io_uring worker while the program runs in user mode, here after a
linked timeout. The file is open without O_APPEND, and another mount appends and saves records.
Expected: the file has each record once.
Control: the worker starts while the program waits within io_uring_enter.
"""

import errno
import os
import struct
import time

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.io_uring import (
    ENTRY_BYTES,
    IORING_OP_WRITE,
    SYS_IO_URING_ENTER,
    Ring,
    call_kernel,
    get_address,
)
from support.runner import IS_CONTROL, run_reproducer

IORING_OP_TIMEOUT = 11
IOSQE_IO_HARDLINK = 8
DELAY_NANOSECONDS = 200_000_000
RECORD_COUNT = 60
MAX_REPETITION_COUNT = 50


def format_record(mount_index, record_index):
    return b"mount %d record %03d\n" % (mount_index, record_index)


def submit_append(ring, descriptor, record, starts_worker):
    entries = [(IORING_OP_WRITE, 0, descriptor, get_address(record), len(record), os.RWF_APPEND)]
    delay = bytearray(struct.pack("2q", 0, DELAY_NANOSECONDS))
    if starts_worker:
        entries.insert(0, (IORING_OP_TIMEOUT, IOSQE_IO_HARDLINK, -1, get_address(delay), 1, 0))
    for fields in entries:
        index = ring.words[ring.tail_index] % ring.entry_count
        struct.pack_into("BB2xi8xQII", ring.entries, index * ENTRY_BYTES, *fields)
        ring.words[ring.array_index + index] = index
        ring.words[ring.tail_index] += 1
    call_kernel(SYS_IO_URING_ENTER, ring.descriptor, len(entries), 0, 0, 0, 0)
    while (
        starts_worker and not IS_CONTROL and ring.words[ring.completion_tail_index] < len(entries)
    ):
        pass
    return [ring.wait_for_result() for _ in entries][-1]


def append_by_io_uring(descriptor):
    ring = Ring(4)
    for index in range(RECORD_COUNT):
        record = bytearray(format_record(0, index))
        result = submit_append(ring, descriptor, record, starts_worker=index == 0)
        for _ in range(MAX_REPETITION_COUNT):
            if result == -errno.ESTALE:  # docs/posix.md lists that error.
                result = submit_append(ring, descriptor, record, starts_worker=False)
        assert result == len(record)
        time.sleep(0.01)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=10ms") as cluster:
        write_file(cluster.get_path(0, "log"), b"")
        descriptor = os.open(cluster.get_path(0, "log"), os.O_WRONLY)
        caller_id = cluster.start_caller(append_by_io_uring, descriptor)
        with open(cluster.get_path(1, "log"), "ab", buffering=0) as file:
            for index in range(RECORD_COUNT):
                file.write(format_record(1, index))
                os.fsync(file.fileno())
        assert cluster.wait_for_caller(caller_id, 120) == 0
        content = read_file(cluster.get_path(1, "log"))
        lost_counts = [
            sum(
                content.count(format_record(mount_index, index)) != 1
                for index in range(RECORD_COUNT)
            )
            for mount_index in (0, 1)
        ]
        return "lost records by mount: [0, 0]", f"lost records by mount: {lost_counts}"


run_reproducer(run_case)
