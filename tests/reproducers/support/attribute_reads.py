"""Reads of the attribute user.key through io_uring and as an i386 program, on x86-64."""

import ctypes
import mmap
import os
import struct

from support import io_uring
from support.files import PAGE_BYTES

ATTRIBUTE_NAME = "user.key"
VALUE_BYTES = 64
IORING_OP_FGETXATTR, IORING_OP_GETXATTR = 43, 44
I386_GETXATTR_NUMBER, I386_FGETXATTR_NUMBER = 229, 231
MAP_32BIT = 0x40
# push rbx; mov eax, r8d; mov ebx, edi; xchg ecx, esi; int 0x80; pop rbx; ret
I386_CALL_CODE = bytes.fromhex("53 4489c0 89fb 87f1 cd80 5b c3")


def check_result(result):
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result


def read_by_io_uring(target):
    """`target` is a path or a descriptor."""
    has_path = isinstance(target, str)
    name, path = (bytearray(f"{text}\0".encode()) for text in (ATTRIBUTE_NAME, target))
    value = bytearray(VALUE_BYTES)
    ring = io_uring.Ring(1)
    struct.pack_into(
        "BBHiQQI20xQ",
        ring.entries,
        0,
        IORING_OP_GETXATTR if has_path else IORING_OP_FGETXATTR,
        0,
        0,
        0 if has_path else target,
        io_uring.get_address(value),
        io_uring.get_address(name),
        VALUE_BYTES,
        io_uring.get_address(path) if has_path else 0,
    )
    ring.words[ring.tail_index] += 1
    io_uring.call_kernel(io_uring.SYS_IO_URING_ENTER, ring.descriptor, 1, 0, 0, 0, 0)
    size_bytes = check_result(ring.wait_for_result())
    return bytes(value[:size_bytes])


def read_as_32_bit_program(target):
    """`target` is a path or a descriptor."""
    name_offset, value_offset, path_offset = 64, 128, 256
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | MAP_32BIT
    memory = mmap.mmap(-1, PAGE_BYTES, flags, mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
    memory.write(I386_CALL_CODE)
    for offset, text in ((name_offset, ATTRIBUTE_NAME), (path_offset, str(target))):
        memory.seek(offset)
        memory.write(text.encode())
    address = io_uring.get_address(memory)
    has_path = isinstance(target, str)
    result = ctypes.CFUNCTYPE(*[ctypes.c_int] * 6)(address)(
        address + path_offset if has_path else target,
        address + name_offset,
        address + value_offset,
        VALUE_BYTES,
        I386_GETXATTR_NUMBER if has_path else I386_FGETXATTR_NUMBER,
    )
    return memory[value_offset : value_offset + check_result(result)]
