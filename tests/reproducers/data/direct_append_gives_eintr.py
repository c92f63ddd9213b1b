"""An append through O_WRONLY | O_APPEND | O_DIRECT gives EINTR beside another mount's appends.

Each of two mounts appends aligned records, and a follower on the first reads the log with sendfile.
With --mapping, the follower uses a read-only mapping. With --aio, the appends use io_submit.
Expected: no call fails, and the log has each mount's records in order. The control omits O_DIRECT.
"""

import collections
import ctypes
import errno
import mmap
import os
import sys
import time

from support.aio import create_context, submit_write
from support.cluster import start_cluster
from support.files import LIBC, PAGE_BYTES, write_file
from support.io_uring import get_address
from support.runner import IS_CONTROL, run_reproducer

RECORD_COUNT = 200


def make_record(letter, index):
    return (letter + b"%07d" % index) * (PAGE_BYTES // 8)


def append_records(path, record_count, letter):
    """Returns the count of each error. os.write would repeat a call after EINTR."""
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | (0 if IS_CONTROL else os.O_DIRECT))
    record, errors = mmap.mmap(-1, PAGE_BYTES), collections.Counter()
    context = create_context()
    for index in range(record_count):
        record[:] = make_record(letter, index)
        if "--aio" in sys.argv:
            if (result := submit_write(context, descriptor, record, 0)) < 0:
                errors[errno.errorcode[-result]] += 1
        elif LIBC.write(descriptor, ctypes.c_void_p(get_address(record)), PAGE_BYTES) < 0:
            errors[errno.errorcode[ctypes.get_errno()]] += 1
        time.sleep(0.005)
    os.close(descriptor)
    return dict(errors)


def follow_log(path):
    descriptor, output = os.open(path, os.O_RDONLY), os.open("/dev/null", os.O_WRONLY)
    while True:
        offset = os.fstat(descriptor).st_size - PAGE_BYTES
        if "--mapping" in sys.argv:
            with mmap.mmap(descriptor, PAGE_BYTES, prot=mmap.PROT_READ, offset=offset) as mapping:
                mapping.read_byte()
        else:
            os.sendfile(output, descriptor, offset, PAGE_BYTES)
        time.sleep(0.1)


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms", "-o", "busy_poll=0") as cluster:
        paths = [cluster.get_path(index, "log") for index in range(2)]
        write_file(paths[0], bytes(PAGE_BYTES))
        cluster.start_caller(follow_log, paths[0])
        cluster.start_caller(append_records, paths[1], 1000 * RECORD_COUNT, b"r")
        errors = append_records(paths[0], RECORD_COUNT, b"l")
        with open(paths[1], "rb") as file:
            content = file.read(os.fstat(file.fileno()).st_size)
        counts, wrong_count = collections.Counter(), 0
        for offset in range(PAGE_BYTES, len(content), PAGE_BYTES):
            record = content[offset : offset + PAGE_BYTES]
            wrong_count += record != make_record(record[:1], counts[record[:1]])
            counts[record[:1]] += 1
        return ({}, RECORD_COUNT, 0), (errors, counts[b"l"], wrong_count)


run_reproducer(run_case)
