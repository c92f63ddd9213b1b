"""Shared writable mappings. The `mmap` module duplicates the descriptor, whose close would save."""

import ctypes
import mmap
import os
from collections.abc import Iterator
from contextlib import contextmanager

PAGE_BYTES = 4096
MS_SYNC = 4
MAP_FAILED = ctypes.c_void_p(-1).value
LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_void_p


def check_result(is_successful: bool, call: str) -> None:
    if not is_successful:
        raise OSError(ctypes.get_errno(), f"{call} failed")


class MappedPage:
    """Offsets are relative to the page. A refused load or store raises SIGBUS."""

    def __init__(self, address: int) -> None:
        self._address = address

    def load_bytes(self, size_bytes: int) -> bytes:
        return ctypes.string_at(self._address, size_bytes)

    def load_integer(self, offset: int) -> int:
        return ctypes.c_uint64.from_address(self._address + offset).value

    def store_integer(self, offset: int, value: int) -> None:
        ctypes.c_uint64.from_address(self._address + offset).value = value

    def store_first_byte(self, value: int) -> None:
        """Stores through read(2) from a pipe, so that a refusal is EFAULT instead of SIGBUS."""
        read_end, write_end = os.pipe()
        with open(read_end, "rb", 0), open(write_end, "wb", 0) as pipe:
            pipe.write(bytes([value]))
            size_bytes = LIBC.read(read_end, ctypes.c_void_p(self._address), ctypes.c_size_t(1))
            check_result(size_bytes == 1, "store")

    def sync_page(self) -> None:
        result = LIBC.msync(ctypes.c_void_p(self._address), ctypes.c_size_t(PAGE_BYTES), MS_SYNC)
        check_result(result == 0, "msync")


@contextmanager
def map_page(descriptor: int, offset: int = 0) -> Iterator[MappedPage]:
    size, protection = ctypes.c_size_t(PAGE_BYTES), mmap.PROT_READ | mmap.PROT_WRITE
    address = LIBC.mmap(None, size, protection, mmap.MAP_SHARED, descriptor, ctypes.c_long(offset))
    check_result(address != MAP_FAILED, "mmap")
    try:
        yield MappedPage(address)
    finally:
        LIBC.munmap(ctypes.c_void_p(address), size)
