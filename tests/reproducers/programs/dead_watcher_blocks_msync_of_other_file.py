"""The death of a mount that had one file open blocks msync of an unrelated file on a healthy mount.

Trigger: mount 1 has a file open for reading, and is killed. On mount 0, one process extends that
file, which waits for the expiry as documented. Another one unmaps its stores to that file.
Expected: msync of a private file on mount 0 does not wait for the expiry, which takes 25 s.
Control: the stores stay mapped, so the kernel starts no write-back of the watched file.
With --many-files, the dead mount has watched 24 files.
"""

import mmap
import os
import sys
import time

from support.cluster import start_cluster
from support.files import PAGE_BYTES
from support.runner import IS_CONTROL, make_outcome, run_reproducer

FILE_BYTES = 16 * PAGE_BYTES
MAX_MSYNC_SECONDS = 8
WATCHED_FILE_COUNT = 24 if "--many-files" in sys.argv else 1


def create_file(path):
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR, 0o644)
    os.ftruncate(descriptor, FILE_BYTES)
    return descriptor


def create_watched_file(cluster, name):
    descriptor = create_file(cluster.get_path(0, name))
    os.read(os.open(cluster.get_path(1, name), os.O_RDONLY), 1)
    return descriptor


def store_and_unmap(descriptor, extension_time):
    mapping = mmap.mmap(descriptor, 0)
    for offset in range(0, FILE_BYTES, 2 * PAGE_BYTES):
        mapping[offset] = 1
    time.sleep(max(0, extension_time + 1 - time.monotonic()))
    mapping.close()


def run_case():
    with start_cluster("--servers=1", "--rtt=2ms") as cluster:
        private_descriptor = create_file(cluster.get_path(0, "private"))
        watched_descriptor = create_file(cluster.get_path(0, "watched"))
        os.read(os.open(cluster.get_path(1, "watched"), os.O_RDONLY), 1)
        other_descriptors = [
            create_watched_file(cluster, str(index)) for index in range(1, WATCHED_FILE_COUNT)
        ]
        if other_descriptors:
            extension_time = time.monotonic() + 3
            for descriptor in other_descriptors:
                cluster.start_caller(store_and_unmap, descriptor, extension_time)
            time.sleep(max(0, extension_time - time.monotonic()))
        watched_mapping = mmap.mmap(watched_descriptor, 0)
        for offset in range(0, FILE_BYTES, 2 * PAGE_BYTES):
            watched_mapping[offset] = 1
        cluster.kill_node("mount-1")
        for descriptor in (watched_descriptor, *other_descriptors):
            cluster.start_caller(os.pwrite, descriptor, b"x", FILE_BYTES)
        time.sleep(1)
        if not IS_CONTROL:
            cluster.start_caller(watched_mapping.close)
        time.sleep(1)
        private_mapping = mmap.mmap(private_descriptor, 0)
        private_mapping[0] = 1
        start_time = time.monotonic()
        private_mapping.flush()
        seconds = time.monotonic() - start_time
        return make_outcome(
            seconds <= MAX_MSYNC_SECONDS, f"at most {MAX_MSYNC_SECONDS} s", f"{seconds:.1f} s"
        )


run_reproducer(run_case)
