"""An asynchronous append permanently overwrites a record that another mount has saved with fsync.

Trigger: mount 0 has a log open with O_RDWR, and keeps a counter in its mapped header. Mount 1
appends a record and calls fsync. Then one process of mount 0 appends with io_submit and RWF_APPEND,
while another stores to the counter. No fault is injected.
Expected: the log contains the record of mount 1, and then that of mount 0 unless its append failed.
Control: mount 0 appends through a descriptor with O_WRONLY and O_APPEND.
"""

import ctypes
import mmap
import os
import struct
import time

from support.cluster import start_cluster
from support.files import LIBC, get_outcome, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer

HEADER_BYTES = 8
ROUND_COUNT = 10
SAVED_RECORD = b"saved by mount 1;"
LATER_RECORD = b"added by mount 0;"
SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209  # x86-64.
IOCB_CMD_PWRITE = 1


def submit_append(descriptor, data):
    context = ctypes.c_ulong()
    assert LIBC.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0
    buffer = ctypes.create_string_buffer(data)
    fields = (os.RWF_APPEND, IOCB_CMD_PWRITE, descriptor, ctypes.addressof(buffer), len(data))
    request = ctypes.create_string_buffer(struct.pack("=12xIH2xIQQ24x", *fields))
    requests = (ctypes.c_void_p * 1)(ctypes.addressof(request))
    assert LIBC.syscall(SYS_IO_SUBMIT, context, 1, requests) == 1
    event = (ctypes.c_int64 * 4)()
    assert LIBC.syscall(SYS_IO_GETEVENTS, context, 1, 1, event, None) == 1
    if event[2] < 0:
        raise OSError(-event[2], os.strerror(-event[2]))


def run_round(cluster, name):
    """Returns the expected and the actual records."""
    local_path, remote_path = cluster.get_path(0, name), cluster.get_path(1, name)
    write_file(local_path, bytes(HEADER_BYTES))
    descriptor = os.open(local_path, os.O_RDWR)
    header = mmap.mmap(descriptor, HEADER_BYTES)
    if IS_CONTROL:
        descriptor = os.open(local_path, os.O_WRONLY | os.O_APPEND)
    with open(remote_path, "ab", buffering=0) as file:
        file.write(SAVED_RECORD)
        os.fsync(file.fileno())

    def increment_counter():
        deadline = time.monotonic() + 0.5
        while time.monotonic() < deadline:
            header[0] = (header[0] + 1) % 256

    process_id = cluster.start_caller(increment_counter)
    outcome = get_outcome(submit_append, descriptor, LATER_RECORD)
    if cluster.wait_for_caller(process_id, 30) != 0:
        raise RuntimeError(f"process_id={process_id} could not store to the header")
    header.flush()
    expected = SAVED_RECORD + (LATER_RECORD if outcome == "ok" else b"")
    return expected, read_file(remote_path)[HEADER_BYTES:]


def run_case():
    with start_cluster("--servers=1") as cluster:
        for index in range(ROUND_COUNT):
            expected, actual = run_round(cluster, f"log{index}")
            if expected != actual:
                print(f"round index={index} lost the record")
                break
        return expected, actual


run_reproducer(run_case)
