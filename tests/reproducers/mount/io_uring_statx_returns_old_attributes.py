"""IORING_OP_STATX returns old attributes of a directory that other mounts are changing.

Trigger: the kernel starts a program's io_uring worker while that program returns from access(2).
Here a timeout that is linked to the first statx causes that. Mounts 0 and 1 then create
subdirectories in turn. After each mkdir has returned, the program submits a statx on mount 2.
Expected: each statx reports the current link count.
Control: the program sleeps instead of calling access while the timeout expires.
"""

import ctypes
import mmap
import os
import struct
import time

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer

SYS_IO_URING_SETUP, SYS_IO_URING_ENTER = 425, 426
OP_TIMEOUT, OP_STATX, SQE_HARDLINK, AT_FDCWD, STATX_BASIC_STATS = 11, 21, 8, -100, 0x7FF
ENTRY_COUNT = 4
MKDIR_COUNT = 30
LIBC = ctypes.CDLL(None, use_errno=True)


class Ring:
    def __init__(self):
        parameters = ctypes.create_string_buffer(120)
        self.descriptor = LIBC.syscall(SYS_IO_URING_SETUP, ENTRY_COUNT, parameters)
        if self.descriptor < 0:
            raise OSError(ctypes.get_errno(), "io_uring_setup failed")
        _, self.sq_tail, _, _, _, _, self.sq_array = struct.unpack_from("7I", parameters, 40)
        self.cq_head, self.cq_tail, _, _, _, self.cqes = struct.unpack_from("6I", parameters, 80)
        self.words = memoryview(mmap.mmap(self.descriptor, mmap.PAGESIZE)).cast("i")
        self.entries = mmap.mmap(self.descriptor, 64 * ENTRY_COUNT, offset=0x10000000)

    def submit_entries(self, *entries):
        """Each entry is (opcode, flags, descriptor, offset, address, length)."""
        for opcode, flags, *fields in entries:
            index = self.words[self.sq_tail // 4] % ENTRY_COUNT
            struct.pack_into("BBHiQQI36x", self.entries, 64 * index, opcode, flags, 0, *fields)
            self.words[self.sq_array // 4 + index] = index
            self.words[self.sq_tail // 4] += 1
        LIBC.syscall(SYS_IO_URING_ENTER, self.descriptor, len(entries), 0, 0, None, None)

    def wait_for_result(self):
        head = self.words[self.cq_head // 4]
        while self.words[self.cq_tail // 4] == head:
            LIBC.syscall(SYS_IO_URING_ENTER, self.descriptor, 0, 1, 1, None, None)
        result = self.words[self.cqes // 4 + 4 * (head % (2 * ENTRY_COUNT)) + 2]
        self.words[self.cq_head // 4] += 1
        return result


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--mounts=3") as cluster:
        os.mkdir(cluster.get_path(0, "shared"))
        path = ctypes.create_string_buffer(os.fsencode(cluster.get_path(2, "shared")))
        status = ctypes.create_string_buffer(256)
        delay = (ctypes.c_int64 * 2)(0, 5_000_000)
        statx_entry = (
            OP_STATX,
            0,
            AT_FDCWD,
            ctypes.addressof(status),
            ctypes.addressof(path),
            STATX_BASIC_STATS,
        )
        ring = Ring()
        ring.submit_entries(
            (OP_TIMEOUT, SQE_HARDLINK, -1, 0, ctypes.addressof(delay), 1), statx_entry
        )
        if IS_CONTROL:
            time.sleep(0.1)
        os.access(path.value, os.F_OK)  # Takes a round trip, which is longer than `delay`.
        ring.wait_for_result()
        assert ring.wait_for_result() == 0, "the first statx failed"
        stale_results = []
        for index in range(MKDIR_COUNT):
            os.mkdir(cluster.get_path(index % 2, f"shared/{index}"))
            ring.submit_entries(statx_entry)
            assert ring.wait_for_result() == 0, "statx failed"
            link_count = struct.unpack_from("I", status, 16)[0]
            if link_count != index + 3:
                stale_results.append((link_count, index + 3))
        print(f"last (reported, actual) link counts: {stale_results[-3:]}")
        return "0 outdated results", f"{len(stale_results)} outdated results"


run_reproducer(run_case)
