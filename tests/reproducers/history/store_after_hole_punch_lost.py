"""A store to a shared mapping is lost, without an error, if it directly follows a hole punch on the
same mount.

Trigger: one process punches a hole. A second process on that mount waits until its mapping shows
the zeros of that hole, and only then stores a value there. After both have finished, it calls msync
and fsync.
Expected: the store followed the punch, so both mounts read the stored value, as on ext4.
Control: the second process also waits until fallocate has returned before it stores.
With --directory PATH the same steps run in PATH, for a comparison with a local file system.
With --partial-page the hole covers only a part of one page.
With --large-hole the store lies 2 MiB into the hole.
"""
import ctypes
import mmap
import os
import sys
import time

from support.cluster import start_cluster
from support.runner import IS_CONTROL, Outcome, run_reproducer

OFFSET = 2 << 20 if "--large-hole" in sys.argv else 0
FILE_BYTES, ROUND_COUNT, TIMEOUT_SECONDS, PUNCH_HOLE_KEEP_SIZE = OFFSET + 65536, 2000, 40, 3
HOLE_BYTES = 1024 if "--partial-page" in sys.argv else FILE_BYTES
libc = ctypes.CDLL(None, use_errno=True)
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]


def punch_holes(path, request_descriptor, reply_descriptor):
    descriptor = os.open(path, os.O_RDWR)
    while os.read(request_descriptor, 1):
        os.write(
            reply_descriptor,
            b"0" if libc.fallocate(descriptor, PUNCH_HOLE_KEEP_SIZE, 0, HOLE_BYTES) == 0 else b"1",
        )


def run_case():
    with start_cluster("--servers=1", "--mounts=2", "--rtt=2ms") as cluster:
        path, remote_path = cluster.get_path(0, "file"), cluster.get_path(1, "file")
        if "--directory" in sys.argv:
            path = remote_path = sys.argv[sys.argv.index("--directory") + 1] + "/file"
        with open(path, "wb") as output_file:
            output_file.write(b"\1" * FILE_BYTES)
        request_pipe, reply_pipe = os.pipe(), os.pipe()
        cluster.start_caller(punch_holes, path, request_pipe[0], reply_pipe[1])
        deadline, losses = time.monotonic() + TIMEOUT_SECONDS, []
        with open(path, "r+b") as mapped_file, mmap.mmap(
            mapped_file.fileno(), FILE_BYTES
        ) as mapping:
            for round_index in range(1, ROUND_COUNT + 1):
                value = b"%08d" % round_index
                with open(remote_path, "r+b", buffering=0) as remote_file:
                    os.pwrite(remote_file.fileno(), b"previous", OFFSET)
                assert OFFSET == 0 or mapping[OFFSET] != 0
                os.write(request_pipe[1], b"0")
                while mapping[OFFSET] != 0:
                    if time.monotonic() > deadline + 20:
                        raise TimeoutError("the mapping never showed the hole")
                reply = os.read(reply_pipe[0], 1) if IS_CONTROL else None
                mapping[OFFSET : OFFSET + 8] = value
                if (reply or os.read(reply_pipe[0], 1)) != b"0":
                    raise RuntimeError("fallocate failed")
                mapping.flush()
                os.fsync(mapped_file.fileno())
                with open(remote_path, "rb") as remote_file:
                    observed = (
                        mapping[OFFSET : OFFSET + 8],
                        os.pread(remote_file.fileno(), 8, OFFSET),
                    )
                if observed != (value, value):
                    losses.append((value, *observed))
                if len(losses) == 3 or time.monotonic() > deadline:
                    break
    return Outcome(
        not losses,
        f"expected 0 lost stores after msync and fsync; got {len(losses)} in {round_index} rounds"
        + (f", first (stored, own mapping, other mount)={losses[0]}" if losses else ""),
    )


run_reproducer(run_case)
