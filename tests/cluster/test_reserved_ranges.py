"""The release of preallocated space by many punches."""

import ctypes
import os

import pytest

BLOCK_BYTES = 2**16
PUNCH_MODE = 3  # FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
LIBC = ctypes.CDLL(None)
LIBC.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64]


@pytest.mark.parametrize("punch_count", [1000, 2000])
def test_punches_release_their_reservation(start_cluster, punch_count):
    cluster = start_cluster(servers=1, shards=1, mounts=1, capacity="256MiB", rtt="1ms")
    file_bytes = 4000 * BLOCK_BYTES
    step_bytes = file_bytes // punch_count
    with (cluster.mounts[0] / "first").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, file_bytes)
        for offset in range(0, file_bytes, step_bytes):
            assert LIBC.fallocate(file.fileno(), PUNCH_MODE, offset, step_bytes // 2) == 0
    with (cluster.mounts[0] / "second").open("wb") as file:
        assert LIBC.fallocate(file.fileno(), 0, 0, file_bytes // 2) == 0
