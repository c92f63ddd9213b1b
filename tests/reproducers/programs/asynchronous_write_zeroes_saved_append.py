"""An io_submit write beyond the end of a file turns another mount's saved record into zeros.

Trigger: no fault, a root daemon, traceable callers. Two processes write single bytes beyond the end
of a file with io_submit, through O_RDWR. A third stores to the last of those bytes through a
mapping. Another mount appends records of 24 bytes and calls fsync after each.
Expected: the file contains each saved record.
Control: pwrite replaces io_submit.
"""

import ctypes
import mmap
import os
import random
import time

from support.aio import create_context, submit_write
from support.cluster import start_cluster
from support.files import LIBC, read_file, write_file
from support.io_uring import call_kernel
from support.runner import IS_CONTROL, run_reproducer

SYS_MMAP = 9
FILE_COUNT = 4
RECORD_COUNT = 8
RECORD_BYTES = 24
GAP_BYTES = 160


class SharedState(ctypes.Structure):
    _fields_ = [("written_offset", ctypes.c_long), ("saved_count", ctypes.c_long)]


def write_beyond_end(path, state):
    descriptor = os.open(path, os.O_RDWR)
    context = create_context()
    while state.saved_count < RECORD_COUNT:
        offset = state.written_offset + GAP_BYTES
        if IS_CONTROL:
            result = os.pwrite(descriptor, b"w", offset)
        else:
            result = submit_write(context, descriptor, bytearray(b"w"), offset)
        if result == 1:
            state.written_offset = max(state.written_offset, offset)
        time.sleep(random.random() * 0.02)


def store_to_written_byte(path, state):
    descriptor = os.open(path, os.O_RDWR)
    # Unlike mmap.mmap, the system call can map a range beyond the end of the file.
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    LIBC.syscall.restype = ctypes.c_long
    address = call_kernel(SYS_MMAP, 0, 1 << 26, protection, mmap.MAP_SHARED, descriptor, 0)
    while state.saved_count < RECORD_COUNT:
        ctypes.memset(address + state.written_offset, ord("s"), 1)
        time.sleep(random.random() * 0.005)


def append_records(path, state):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while state.saved_count < RECORD_COUNT:
        assert os.write(descriptor, bytes([state.saved_count + 1]) * RECORD_BYTES) == RECORD_BYTES
        os.fsync(descriptor)
        state.saved_count += 1
        time.sleep(random.random() * 0.02)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=2ms") as cluster:
        names = [f"file{index}" for index in range(FILE_COUNT)]
        caller_ids = []
        for name in names:
            write_file(cluster.get_path(0, name), b"w")
            state = SharedState.from_buffer(mmap.mmap(-1, ctypes.sizeof(SharedState)))
            for function in (store_to_written_byte, write_beyond_end, write_beyond_end):
                caller_ids.append(cluster.start_caller(function, cluster.get_path(0, name), state))
            remote_path = cluster.get_path(1, name)
            caller_ids.append(cluster.start_caller(append_records, remote_path, state))
        exit_codes = [cluster.wait_for_caller(caller_id, 120) for caller_id in caller_ids]
        assert set(exit_codes) == {0}, exit_codes
        lost_count = 0
        for name in names:
            content = read_file(cluster.get_path(1, name))
            byte_counts = [content.count(index + 1) for index in range(RECORD_COUNT)]
            print(f"{name}: remaining bytes of each record: {byte_counts}")
            lost_count += byte_counts.count(0)
        return "0 lost records", f"{lost_count} lost records"


run_reproducer(run_case)
