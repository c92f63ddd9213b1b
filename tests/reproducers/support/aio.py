"""Writes through Linux AIO, for x86-64."""

import ctypes
import struct

from support.io_uring import call_kernel, get_address

SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209
IOCB_CMD_PWRITE = 1


def create_context():
    context = ctypes.c_long()
    call_kernel(SYS_IO_SETUP, 1, get_address(context))
    return context.value


def submit_write(context, descriptor, data, offset):
    fields = (IOCB_CMD_PWRITE, descriptor, get_address(data), len(data), offset)
    request = bytearray(struct.pack("16xH2xIQQq16x", *fields))
    pointer, event = ctypes.c_long(get_address(request)), bytearray(32)
    call_kernel(SYS_IO_SUBMIT, context, 1, get_address(pointer))
    call_kernel(SYS_IO_GETEVENTS, context, 1, 1, get_address(event), 0)
    return struct.unpack("4q", event)[2]
