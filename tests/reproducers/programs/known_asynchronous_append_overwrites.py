"""RWF_APPEND through io_uring or io_submit overwrites another mount's saved record.

Trigger: a file is open without O_APPEND. Another mount appends a record and calls fsync and close.
The first mount then submits a write with RWF_APPEND.
Expected: the file has both records.
Control: the write uses pwritev2 with RWF_APPEND. The system call numbers are those of x86-64.
"""

import ctypes
import mmap
import os
import struct

from support.files import LIBC, read_file, write_file
from support.runner import IS_CONTROL, run_on_mounts

SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209
SYS_IO_URING_SETUP, SYS_IO_URING_ENTER = 425, 426
IOCB_CMD_PWRITE = 1
IORING_OP_WRITE = 23
IORING_ENTER_GETEVENTS = 1
IORING_OFF_SQES = 0x10000000


def run_system_call(*arguments):
    result = LIBC.syscall(
        *(ctypes.c_long(value) if isinstance(value, int) else value for value in arguments)
    )
    if result < 0:
        raise OSError(ctypes.get_errno(), f"system call number={arguments[0]} failed")
    return result


def append_by_io_uring(descriptor, buffer):
    parameters = ctypes.create_string_buffer(120)
    ring_descriptor = run_system_call(SYS_IO_URING_SETUP, 1, parameters)
    tail_offset = struct.unpack_from("I", parameters, 44)[0]
    completions_offset = struct.unpack_from("I", parameters, 100)[0]
    ring = mmap.mmap(ring_descriptor, completions_offset + 32)
    entries = mmap.mmap(ring_descriptor, 64, offset=IORING_OFF_SQES)
    struct.pack_into(
        "BBHiQQII",
        entries,
        0,
        IORING_OP_WRITE,
        0,
        0,
        descriptor,
        0,
        ctypes.addressof(buffer),
        len(buffer),
        os.RWF_APPEND,
    )
    struct.pack_into("I", ring, tail_offset, 1)
    run_system_call(SYS_IO_URING_ENTER, ring_descriptor, 1, 1, IORING_ENTER_GETEVENTS, 0, 0)
    return struct.unpack_from("Qi", ring, completions_offset)[1]


def append_by_io_submit(descriptor, buffer):
    context = ctypes.c_ulong()
    run_system_call(SYS_IO_SETUP, 1, ctypes.byref(context))
    request = ctypes.create_string_buffer(64)
    struct.pack_into(
        "QIIHhIQQ",
        request,
        0,
        0,
        0,
        os.RWF_APPEND,
        IOCB_CMD_PWRITE,
        0,
        descriptor,
        ctypes.addressof(buffer),
        len(buffer),
    )
    run_system_call(SYS_IO_SUBMIT, context, 1, ctypes.byref(ctypes.pointer(request)))
    event = ctypes.create_string_buffer(32)
    run_system_call(SYS_IO_GETEVENTS, context, 1, 1, event, 0)
    return struct.unpack_from("QQq", event)[2]


def append_by_pwritev2(descriptor, buffer):
    return os.pwritev(descriptor, [buffer], 0, os.RWF_APPEND)


def run_case(mounts):
    actual = {}
    for name, append_record in (
        ("io_uring", append_by_io_uring),
        ("io_submit", append_by_io_submit),
    ):
        write_file(f"{mounts[0]}/{name}", b"first,")
        descriptor = os.open(f"{mounts[0]}/{name}", os.O_WRONLY)
        with open(f"{mounts[1]}/{name}", "ab", buffering=0) as file:
            file.write(b"saved,")
            os.fsync(file.fileno())
        buffer = ctypes.create_string_buffer(b"third,", 6)
        written_bytes = (append_by_pwritev2 if IS_CONTROL else append_record)(descriptor, buffer)
        if written_bytes != len(buffer):
            raise RuntimeError(f"{name} returned written_bytes={written_bytes}")
        os.close(descriptor)
        actual[name] = read_file(f"{mounts[1]}/{name}")
    return dict.fromkeys(actual, b"first,saved,third,"), actual


run_on_mounts(run_case)
