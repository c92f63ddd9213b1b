"""An io_uring write beyond the end of a file turns another mount's saved record into zeros.

Trigger: no fault, a root daemon, traceable callers. Two processes write single bytes beyond the end
of a file with io_uring, through O_RDWR. Their kernel workers were started while they polled for a
completion in user mode. A third process stores to the last of those bytes through a mapping.
Another mount appends records of 24 bytes and calls fsync after each.
Expected: the file contains each saved record. Failed page faults are tolerated.
Control: the workers are started within io_uring_enter.
"""

import ctypes
import mmap
import os
import random
import struct
import time
from pathlib import Path

from support.cluster import start_cluster
from support.files import LIBC, get_outcome, read_file, write_file
from support.io_uring import (
    ENTRY_BYTES,
    IORING_OP_WRITE,
    SYS_IO_URING_ENTER,
    Ring,
    call_kernel,
    get_address,
)
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

SYS_MMAP, SYS_PREAD = 9, 17
FILE_COUNT = 6
RECORD_COUNT = 100
RECORD_BYTES = 24
GAP_BYTES = 160


class SharedState(ctypes.Structure):
    _fields_ = [("written_offset", ctypes.c_long), ("saved_count", ctypes.c_long)]


def write_with_polling(ring, descriptors):
    """Writes a byte to each of `descriptors`, and polls for the completions in user mode."""
    data = bytearray(b"w")
    for descriptor in descriptors:
        index = ring.words[ring.tail_index] % ring.entry_count
        fields = (IORING_OP_WRITE, descriptor, 0, get_address(data), len(data))
        struct.pack_into("B3xiqQI36x", ring.entries, index * ENTRY_BYTES, *fields)
        ring.words[ring.array_index + index] = index
        ring.words[ring.tail_index] += 1
    call_kernel(SYS_IO_URING_ENTER, ring.descriptor, len(descriptors), 0, 0, 0, 0)
    while ring.words[ring.completion_tail_index] - ring.words[ring.head_index] < len(descriptors):
        pass
    ring.words[ring.head_index] += len(descriptors)


def count_workers_without_call():
    paths = Path("/proc/self/task").glob("*/syscall")
    return sum(path.read_text().startswith("-1 ") for path in paths)


def write_beyond_end(path, state):
    descriptor = os.open(path, os.O_RDWR)
    ring, data = Ring(8), bytearray(b"w")
    flags = os.O_WRONLY | os.O_CREAT | os.O_SYNC
    other_descriptors = [os.open(f"{path}.{os.getpid()}.{index}", flags) for index in range(8)]
    while not IS_CONTROL and count_workers_without_call() == 0:
        write_with_polling(ring, other_descriptors)
    while state.saved_count < RECORD_COUNT:
        offset = state.written_offset + GAP_BYTES
        ring.submit_request(IORING_OP_WRITE, descriptor, data, offset)
        result = ring.wait_for_result()
        if result == 1:
            state.written_offset = max(state.written_offset, offset)
        time.sleep(random.random() * 0.02)


def store_to_written_byte(path, state):
    descriptor = os.open(path, os.O_RDWR)
    # Unlike mmap.mmap, the system call can map a range beyond the end of the file.
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    LIBC.syscall.restype = ctypes.c_long
    address = call_kernel(SYS_MMAP, 0, 1 << 26, protection, mmap.MAP_SHARED, descriptor, 0)
    os.write(source_descriptor := os.memfd_create("source"), b"s")
    while state.saved_count < RECORD_COUNT:
        # A failed page fault within pread gives EFAULT instead of SIGBUS.
        target_address = address + state.written_offset
        get_outcome(call_kernel, SYS_PREAD, source_descriptor, target_address, 1, 0)
        time.sleep(random.random() * 0.005)


def append_records(path, state):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    require_within(lambda: state.written_offset > 8 * GAP_BYTES, 60, "the first writes")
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
        print("failed fills:", cluster.read_log("mount-0").count("the kernel may zero"))
        lost_count = 0
        for name in names:
            content = read_file(cluster.get_path(1, name))
            byte_counts = [content.count(index + 1) for index in range(RECORD_COUNT)]
            print(f"{name}: {byte_counts.count(0)} of {RECORD_COUNT} records are missing")
            lost_count += byte_counts.count(0)
        return "0 lost records", f"{lost_count} lost records"


run_reproducer(run_case)
