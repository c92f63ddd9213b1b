"""Holes and reserved space, as system calls and tools see them."""

import errno
import mmap
import os
import random
import subprocess

from posix_support import expect_errno
from system_calls import (
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    FALLOC_FL_ZERO_RANGE,
    allocate_range,
    list_data_ranges,
)

BLOCK_BYTES = 1 << 16
MIB = 1 << 20
GIB = 1 << 30
PUNCH_MODE = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE


def get_allocated_bytes(path):
    return path.stat().st_blocks * 512


def list_file_ranges(path):
    with open(path, "rb") as file:
        return list_data_ranges(file.fileno())


def test_holes_take_no_blocks_and_are_skipped_by_seeks_and_copies(directories):
    with open(directories[0] / "file", "wb", buffering=0) as file:
        os.pwrite(file.fileno(), b"head", 0)
        os.pwrite(file.fileno(), b"across", 4 * GIB - 3)
        file.truncate(1024 * GIB)
    subprocess.run(["cp", "file", "copy"], cwd=directories[1], check=True)

    expected_ranges = [(0, BLOCK_BYTES), (4 * GIB - BLOCK_BYTES, 4 * GIB + BLOCK_BYTES)]
    for path in [directory / name for directory in directories for name in ["file", "copy"]]:
        assert list_file_ranges(path) == expected_ranges
        assert (path.stat().st_size, get_allocated_bytes(path)) == (1024 * GIB, 3 * BLOCK_BYTES)
        with open(path, "rb") as file:
            assert os.pread(file.fileno(), 8, 4 * GIB - 4) == b"\0across\0"


def test_seek_finds_a_store_to_a_mapped_hole(directories):
    with open(directories[0] / "file", "w+b") as file:
        file.truncate(MIB)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[BLOCK_BYTES] = 1
            assert list_data_ranges(file.fileno()) == [(BLOCK_BYTES, 2 * BLOCK_BYTES)]


def test_large_ranges_are_punched_and_zeroed(directories):
    content = bytearray(random.Random(1).randbytes(24 * MIB))
    (directories[0] / "file").write_bytes(content)
    with open(directories[1] / "file", "r+b") as file:
        allocate_range(file.fileno(), PUNCH_MODE, 5, 10 * MIB)
        assert get_allocated_bytes(directories[0] / "file") == 14 * MIB + BLOCK_BYTES
        allocate_range(file.fileno(), FALLOC_FL_ZERO_RANGE, 12 * MIB + 7, 20 * MIB)
    content[5 : 10 * MIB + 5] = bytes(10 * MIB)
    content[12 * MIB + 7 :] = bytes(20 * MIB)
    assert [(path / "file").read_bytes() == content for path in directories] == [True, True]


def test_reserved_space_is_writable_on_a_full_file_system(start_cluster):
    cluster = start_cluster(capacity="64MiB", rtt="0ms")
    first, second = cluster.mounts
    with open(first / "reserved", "wb", buffering=0) as reserved:
        with expect_errno(errno.ENOSPC):
            os.posix_fallocate(reserved.fileno(), 0, 65 * MIB)
        for _ in range(2):
            allocate_range(reserved.fileno(), FALLOC_FL_KEEP_SIZE, 0, 16 * MIB)
        assert (second / "reserved").stat().st_size == 0
        assert get_allocated_bytes(second / "reserved") // MIB == 16

        with open(second / "filler", "wb", buffering=0) as filler:
            with expect_errno(errno.ENOSPC):
                while True:
                    filler.write(bytes(BLOCK_BYTES))
            assert filler.tell() < 48 * MIB
            for _ in range(16):
                assert reserved.write(bytes(MIB)) == MIB
            allocate_range(filler.fileno(), PUNCH_MODE, 0, 8 * MIB)
    cluster.flush(1)
    assert (first / "new").write_bytes(bytes(4 * MIB)) == 4 * MIB
    cluster.check_file_system(0)
