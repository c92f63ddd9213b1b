"""The write-back of a mapped page restores data that a saved hole punch has erased, and the mounts
then disagree.

Trigger: no fault, default settings. On mount 0, one process punches bytes 0 to 1023 of a file that
mount 1 has just written. Meanwhile another process there stores to byte 2048, which is outside the
hole, and unmaps the file.
Expected: after fallocate and fsync have returned, both mounts read zeros in the hole.
Control: the store follows the return of fallocate.
"""
import ctypes
import mmap
import os
import random
import time

from support.cluster import start_cluster
from support.runner import IS_CONTROL, Outcome, run_reproducer

ROUND_COUNT, HOLE_BYTES, PAGE_BYTES, PUNCH_HOLE_KEEP_SIZE = 30, 1024, 4096, 3
libc = ctypes.CDLL(None, use_errno=True)
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]


def punch_hole(descriptor):
    return -libc.fallocate(descriptor, PUNCH_HOLE_KEEP_SIZE, 0, HOLE_BYTES)


def run_case():
    mismatches = []
    with start_cluster("--servers=1", "--mounts=2") as cluster, open(
        cluster.get_path(0, "file"), "w+b"
    ) as mapped_file:
        descriptor = mapped_file.fileno()
        for _ in range(ROUND_COUNT):
            with open(cluster.get_path(1, "file"), "r+b") as remote_file:
                remote_file.write(b"S" * PAGE_BYTES)
            with mmap.mmap(descriptor, PAGE_BYTES) as mapping:
                previous_value = mapping[2048]
                puncher_id = cluster.start_caller(punch_hole, descriptor)
                exit_code = cluster.wait_for_caller(puncher_id, 20) if IS_CONTROL else None
                time.sleep(random.uniform(0.005, 0.03))
                mapping[2048] = previous_value + 1
            if (exit_code if IS_CONTROL else cluster.wait_for_caller(puncher_id, 20)) != 0:
                raise RuntimeError("fallocate failed")
            os.fsync(descriptor)
            local_data = os.pread(descriptor, 4, 0)
            with open(cluster.get_path(1, "file"), "rb") as remote_file:
                if (observed := (local_data, remote_file.read(4))) != (bytes(4), bytes(4)):
                    mismatches.append(observed)
    return Outcome(
        not mismatches,
        f"expected zeros in the hole in all {ROUND_COUNT} rounds; got the erased data in "
        f"{len(mismatches)}"
        + (f", first (mount 0, mount 1)={mismatches[0]}" if mismatches else ""),
    )


run_reproducer(run_case)
