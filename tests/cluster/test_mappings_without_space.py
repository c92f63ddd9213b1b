"""Reads and mappings of holes while the file system is full, or cached holes hold its space."""

import ctypes
import errno
import mmap
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

KIB = 2**10
MIB = 2**20
BLOCK_BYTES = 64 * KIB
LIBC = ctypes.CDLL(None)


class ReadFailure(AssertionError):
    pass


def open_sparse_file(path, size_bytes):
    file = path.open("w+b", buffering=0)
    file.truncate(size_bytes)
    return file


def fill_file_system(directory):
    with (directory / "filler").open("wb", buffering=0) as file:
        for size_bytes in (MIB, 32 * KIB, KIB):
            with pytest.raises(OSError, match="No space"):
                for _ in range(1024):
                    file.write(bytes(size_bytes))


def try_store(mapping, offset):
    """Returns False where a store instruction would raise SIGBUS."""
    source = ctypes.c_char(b"x")
    addresses = (
        ctypes.addressof(source),
        ctypes.addressof(ctypes.c_char.from_buffer(mapping, offset)),
    )
    local, remote = ((ctypes.c_size_t * 2)(address, 1) for address in addresses)
    count, flags = ctypes.c_ulong(1), ctypes.c_ulong(0)
    return LIBC.process_vm_writev(os.getpid(), local, count, remote, count, flags) == 1


def store_after_reads(path):
    """Maps the file after each read of a hole. Returns the offsets of the accepted stores."""
    offsets = []
    with path.open("r+b", buffering=0) as file:
        for offset in range(BLOCK_BYTES - 1, path.stat().st_size, BLOCK_BYTES):
            try:
                os.pread(file.fileno(), 1, offset)
            except OSError as error:
                assert error.errno == errno.ENOSPC
                break
            with mmap.mmap(file.fileno(), 0) as mapping:
                if try_store(mapping, offset):
                    offsets.append(offset)
        os.fsync(file.fileno())
    return offsets


def use_overdraft(cluster):
    """Returns the offsets of the accepted stores by file name."""
    paths = [cluster.mounts[0] / f"sparse-{index}" for index in range(32)]
    for path in paths:
        open_sparse_file(path, 32 * BLOCK_BYTES).close()
    fill_file_system(cluster.mounts[1])
    with ThreadPoolExecutor(len(paths)) as executor:
        return dict(zip((path.name for path in paths), executor.map(store_after_reads, paths)))


def test_stores_through_new_mappings_are_saved(start_cluster):
    cluster = start_cluster(servers=1, shards=1, mounts=2, capacity="16MiB", rtt="2ms")
    for name, offsets in use_overdraft(cluster).items():
        data = (cluster.mounts[1] / name).read_bytes()
        assert [offset for offset in offsets if data[offset] == 0] == [], name
    (cluster.mounts[0] / "filler").unlink()
    with (cluster.mounts[0] / "sparse-0").open("r+b") as file:
        assert len(file.read()) == 32 * BLOCK_BYTES


@pytest.mark.xfail(
    raises=ReadFailure, reason="bug 125: stores can exhaust the overdraft", strict=False
)
def test_read_of_a_hole_succeeds_after_stores(start_cluster):
    cluster = start_cluster(servers=1, shards=1, mounts=2, capacity="16MiB", rtt="2ms")
    with open_sparse_file(cluster.mounts[0] / "unmapped", MIB) as file:
        use_overdraft(cluster)
        try:
            assert file.read() == bytes(MIB)
        except OSError as error:
            assert error.errno == errno.ENOSPC
            raise ReadFailure from error


def write_same_file(file, directory):
    for _ in range(16):
        assert file.write(bytes(MIB)) == MIB


def allocate_same_file(file, directory):
    os.posix_fallocate(file.fileno(), file.tell(), 16 * MIB)


def write_other_file(file, directory):
    with open_sparse_file(directory / "other", 0) as other:
        write_same_file(other, directory)


def store_to_other_file(file, directory):
    with open_sparse_file(directory / "other", 16 * MIB) as other:
        with mmap.mmap(other.fileno(), 0) as mapping:
            assert all(try_store(mapping, offset) for offset in range(0, 16 * MIB, 4 * KIB))


def set_extended_attributes(file, directory):
    for index in range(200):
        (directory / str(index)).mkdir()
        os.setxattr(directory / str(index), "user.value", bytes(60 * KIB))


@pytest.mark.parametrize(
    "use_space",
    [
        write_same_file,
        allocate_same_file,
        write_other_file,
        store_to_other_file,
        set_extended_attributes,
    ],
)
def test_cached_holes_release_their_space(start_cluster, use_space):
    cluster = start_cluster(servers=1, shards=1, mounts=1, capacity="256MiB", rtt="1ms")
    with open_sparse_file(cluster.mounts[0] / "sparse", 250 * MIB) as file:
        while file.read(MIB):
            pass
        use_space(file, cluster.mounts[0])
