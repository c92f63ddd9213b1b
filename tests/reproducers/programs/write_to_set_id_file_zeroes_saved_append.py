"""A write that clears a set-user-ID bit replaces another mount's saved append with zeros.

Trigger: no fault. A user on the distant mount 0 starts a read-ahead of the last page of a file with
mode 4666, and writes beyond its end through O_RDWR. Meanwhile mount 1 appends a record and calls
fsync, and 300 threads on mount 0 change an unrelated file. A thread there stores to another
part of that page.
Expected: both mounts read the record.
Control: the mode is 666.
"""

import ctypes
import mmap
import os
import threading
import time

from support.cluster import start_cluster
from support.files import MIB, PAGE_BYTES, create_object
from support.runner import IS_CONTROL, run_reproducer

USER_ID = 1000
FILE_COUNT = 3
THREAD_COUNT = 300
LAST_PAGE_OFFSET = 40 * MIB
SIZE_BYTES = LAST_PAGE_OFFSET + 100
RECORD = b"s" * 100


def append_record(descriptor):
    os.pwrite(descriptor, RECORD, SIZE_BYTES)
    os.fsync(descriptor)


def read_record(path):
    with open(path, "rb") as file:
        return os.pread(file.fileno(), len(RECORD), SIZE_BYTES)


def change_mode_after_event(path, event):
    event.wait()
    time.sleep(0.02)
    os.chmod(path, 0o600)


def store_after_event(mapping, event):
    address = ctypes.addressof(ctypes.c_char.from_buffer(mapping, LAST_PAGE_OFFSET))
    event.wait()
    time.sleep(0.05)
    while event.is_set():
        ctypes.memset(address, 1, 1)  # Releases the interpreter's lock during the page fault.


def race_writes(paths, unrelated_path, delay_seconds):
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    os.chmod(unrelated_path, 0o600)
    event = threading.Event()
    for _ in range(THREAD_COUNT):
        threading.Thread(target=change_mode_after_event, args=[unrelated_path, event]).start()
    appender = threading.Thread(target=append_record, args=[os.open(paths[1], os.O_WRONLY)])
    descriptor = os.open(paths[0], os.O_RDWR)
    mapping = mmap.mmap(descriptor, SIZE_BYTES)
    os.pwrite(descriptor, b"h" * PAGE_BYTES, 0)
    os.fchmod(descriptor, 0o666 if IS_CONTROL else 0o4666)
    os.fsync(descriptor)
    storer = threading.Thread(target=store_after_event, args=[mapping, event])
    storer.start()
    appender.start()
    time.sleep(delay_seconds)
    os.posix_fadvise(descriptor, LAST_PAGE_OFFSET, PAGE_BYTES, os.POSIX_FADV_WILLNEED)
    (timer := threading.Timer(0.01, event.set)).start()
    os.pwrite(descriptor, b"r" * 100, SIZE_BYTES + 5000)
    timer.join()
    event.clear()
    storer.join()
    mapping.flush()
    appender.join()
    os.close(descriptor)


def run_case():
    with start_cluster(
        "--servers=1", "--sites=2", "--edges=0", "--rtt=400ms,2ms", "-o", "busy_poll=0"
    ) as cluster:
        create_object(unrelated_path := cluster.get_path(0, "unrelated"), USER_ID, 0o600, b"")
        for index in range(FILE_COUNT):
            paths = [cluster.get_path(mount_index, index) for mount_index in range(2)]
            create_object(paths[1], USER_ID, 0o666, os.urandom(SIZE_BYTES))
            caller_id = cluster.start_caller(race_writes, paths, unrelated_path, 0.03 * (index + 1))
            assert cluster.wait_for_caller(caller_id, 60) == 0
            records = [read_record(path) for path in paths]
            if records != [RECORD] * 2:
                break
        return [RECORD[:8]] * 2, [record[:8] for record in records]


run_reproducer(run_case)
