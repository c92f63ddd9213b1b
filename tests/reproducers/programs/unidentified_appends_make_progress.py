"""A refusal of unidentified appends must neither starve them, nor affect a file of one mount.

Trigger: a process appends through io_uring, io_submit or the write of i386, and repeats each call
that fails with EINTR or ESTALE. Another mount appends without a pause, and a local process stores
to a mapping. With --unshared, no other mount uses the file after its creation, and the process also
writes by offset and truncates.
Expected: each record is in the log once, within a few attempts. With --unshared no call fails.
Control: the appends use the write of x86-64.
"""

import errno
import fcntl
import itertools
import mmap
import os
import sys
import time

from support import io_uring
from support.aio import create_context, submit_write
from support.cluster import start_cluster
from support.files import read_file, write_file
from support.i386 import make_write_function
from support.runner import IS_CONTROL, run_reproducer

RECORD_COUNT = 20
MAX_ATTEMPT_COUNT = 50
HEADER = b"header\n"
IS_UNSHARED = "--unshared" in sys.argv


def make_append_function(interface, descriptor):
    """The function returns the number of bytes, or a negative errno."""
    if IS_CONTROL or interface != "io_uring_flag":
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    if IS_CONTROL:
        return lambda data: os.write(descriptor, data)
    if interface == "i386":
        return make_write_function(descriptor)
    if interface == "io_submit":
        context = create_context()
        return lambda data: submit_write(context, descriptor, bytearray(data), 0)
    ring = io_uring.Ring(4)
    write_flags = os.RWF_APPEND if interface == "io_uring_flag" else 0
    return lambda data: ring.write_data(descriptor, bytearray(data), 0, write_flags)


def append_without_pause(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(descriptor, b"remote\n")


def store_without_pause(path):
    mapping = mmap.mmap(os.open(path, os.O_RDWR), len(HEADER))
    while True:
        mapping[0] = HEADER[0]
        time.sleep(0.001)


def count_attempts(append_record, record):
    for attempt_count in range(1, MAX_ATTEMPT_COUNT):
        try:
            result = append_record(record)
        except OSError as error:
            result = -error.errno
        if result == len(record):
            return attempt_count
        if result not in (-errno.EINTR, -errno.ESTALE):
            raise RuntimeError(f"the append returned result={result}")
    return MAX_ATTEMPT_COUNT


def write_by_offset(path, descriptor):
    """Writes at each former size of the file, and returns whether all calls succeeded."""
    fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
    ring = io_uring.Ring(4)
    results = []
    for offset in (0, len(HEADER), os.stat(path).st_size, 5000, 0, 5001):
        results.append(ring.write_data(descriptor, bytearray(b"x"), offset))
        os.ftruncate(descriptor, offset + len(results) % 2)
    return set(results) == {1}


def run_variant(cluster, interface, access_mode):
    """Returns the description of a failure, or None."""
    name = f"{interface}-{access_mode}"
    path = cluster.get_path(0, name)
    write_file(path, b"")
    write_file(cluster.get_path(1, name), HEADER)
    process_ids = [cluster.start_caller(store_without_pause, path)]
    if not IS_UNSHARED:
        process_ids.append(cluster.start_caller(append_without_pause, cluster.get_path(1, name)))
    descriptor = os.open(path, access_mode)
    append_record = make_append_function(interface, descriptor)
    records = [b"local %03d\n" % index for index in range(RECORD_COUNT)]
    attempt_counts = []
    for record in records:
        time.sleep(0.01)
        attempt_counts.append(count_attempts(append_record, record))
    for process_id in process_ids:
        os.kill(process_id, 9)
        cluster.wait_for_caller(process_id, 30)
    print(f"{name}: {attempt_counts=}")
    local_records = [line for line in read_file(path).splitlines(True) if line != b"remote\n"]
    if local_records != [HEADER, *records]:
        return f"{name} has {len(local_records) - 1} local records"
    if IS_UNSHARED and (max(attempt_counts) != 1 or not write_by_offset(path, descriptor)):
        return f"a write to {name} failed"
    return None


def run_case():
    variants = itertools.product(
        ("io_uring_flag", "io_uring", "io_submit", "i386"), (os.O_WRONLY, os.O_RDWR)
    )
    with start_cluster("--servers=1", "--rtt=2ms") as cluster:
        return [], list(filter(None, (run_variant(cluster, *variant) for variant in variants)))


run_reproducer(run_case)
