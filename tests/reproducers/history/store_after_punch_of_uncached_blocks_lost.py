"""A mapped store after a hole punch is lost without an error, in the block that was read last.

Trigger: a mount has loaded 8 distant pages of a mapping, which another mount then overwrites. One
process punches the whole file. A second one waits until its mapping shows the hole, stores a value,
and calls msync and fsync. No other mount is active during the punch.
Expected: both mounts read the stored value.
Control: the 8 pages are not loaded.
"""

import ctypes
import mmap
import os
import time

from support.cluster import start_cluster
from support.files import LIBC, MIB
from support.runner import IS_CONTROL, run_reproducer

FILE_BYTES = 80 * MIB
STORE_OFFSET = 2 * MIB
OTHER_OFFSETS = range(16 * MIB, FILE_BYTES, 8 * MIB)
PUNCH_HOLE_KEEP_SIZE = 3
DURATION_SECONDS = 15


def punch_holes(path, request_descriptor, reply_descriptor):
    descriptor = os.open(path, os.O_RDWR)
    hole = ctypes.c_long(0), ctypes.c_long(FILE_BYTES)
    while os.read(request_descriptor, 1):
        os.write(reply_descriptor, b"%d" % LIBC.fallocate(descriptor, PUNCH_HOLE_KEEP_SIZE, *hole))


def run_case():
    with start_cluster("--servers=1", "--rtt=2ms") as cluster:
        path = cluster.get_path(0, "file")
        descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
        os.ftruncate(descriptor, FILE_BYTES)
        request_pipe, reply_pipe = os.pipe(), os.pipe()
        cluster.start_caller(punch_holes, path, request_pipe[0], reply_pipe[1])
        mapping = mmap.mmap(descriptor, FILE_BYTES)
        deadline = time.monotonic() + DURATION_SECONDS
        expected = actual = (b"new data", b"new data")
        round_count = 0
        while actual == expected and time.monotonic() < deadline:
            round_count += 1
            if not IS_CONTROL:
                assert not any(mapping[offset] for offset in OTHER_OFFSETS)
            with open(cluster.get_path(1, "file"), "r+b", buffering=0) as remote_file:
                for offset in (STORE_OFFSET, *OTHER_OFFSETS):
                    os.pwrite(remote_file.fileno(), b"previous", offset)
            assert mapping[STORE_OFFSET] != 0
            os.write(request_pipe[1], b"0")
            while mapping[STORE_OFFSET] != 0:
                pass
            mapping[STORE_OFFSET : STORE_OFFSET + 8] = expected[0]
            assert os.read(reply_pipe[0], 2) == b"0"
            mapping.flush()
            os.fsync(descriptor)
            with open(cluster.get_path(1, "file"), "rb") as remote_file:
                remote_content = os.pread(remote_file.fileno(), 8, STORE_OFFSET)
            actual = (mapping[STORE_OFFSET : STORE_OFFSET + 8], remote_content)
        print(f"{round_count=}")
        return expected, actual


run_reproducer(run_case)
