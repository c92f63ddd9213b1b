"""A minimal io_uring for x86-64."""

import ctypes
import mmap
import os
import struct

from support.files import LIBC

SYS_IO_URING_SETUP, SYS_IO_URING_ENTER, SYS_IO_URING_REGISTER = 425, 426, 427
IORING_OP_NOP, IORING_OP_READ, IORING_OP_WRITE = 0, 22, 23
IORING_OP_FALLOCATE, IORING_OP_FSETXATTR = 17, 41
IORING_OFF_SQES = 0x10000000
IORING_REGISTER_FILES, IORING_REGISTER_PERSONALITY = 2, 9
IORING_SETUP_SQPOLL = 2
IORING_ENTER_GETEVENTS, IORING_ENTER_SQ_WAKEUP = 1, 2
IOSQE_FIXED_FILE = 1
ENTRY_BYTES = 64


def call_kernel(*arguments):
    if (result := LIBC.syscall(*map(ctypes.c_long, arguments))) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def get_address(buffer):
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


class Ring:
    def __init__(self, entry_count, setup_flags=0):
        parameters = bytearray(struct.pack("8xI108x", setup_flags))
        self.descriptor = call_kernel(SYS_IO_URING_SETUP, entry_count, get_address(parameters))
        self.personality_id = 0
        fields = struct.unpack("30I", parameters)
        self.entry_count, self.completion_count = fields[:2]
        self.tail_index, self.array_index = fields[11] // 4, fields[16] // 4
        self.head_index, self.completions_index = fields[20] // 4, fields[25] // 4
        self.completion_tail_index = fields[21] // 4
        ring_bytes = fields[16] + 4 * self.entry_count
        self.words = memoryview(mmap.mmap(self.descriptor, ring_bytes)).cast("i")
        self.entries = mmap.mmap(
            self.descriptor, ENTRY_BYTES * self.entry_count, offset=IORING_OFF_SQES
        )

    def register_files(self, descriptors):
        array = (ctypes.c_int * len(descriptors))(*descriptors)
        arguments = (IORING_REGISTER_FILES, get_address(array), len(array))
        call_kernel(SYS_IO_URING_REGISTER, self.descriptor, *arguments)

    def register_personality(self):
        """Later requests run with the credentials that the calling thread has now."""
        arguments = (self.descriptor, IORING_REGISTER_PERSONALITY, 0, 0)
        self.personality_id = call_kernel(SYS_IO_URING_REGISTER, *arguments)

    def submit_request(self, opcode, descriptor, buffer, offset=0, flags=0, write_flags=0):
        address = get_address(buffer)
        self.submit_entry(opcode, descriptor, offset, address, len(buffer), flags, write_flags)

    def submit_entry(self, opcode, descriptor, offset, address, length, flags=0, call_flags=0):
        index = self.words[self.tail_index] % self.entry_count
        fields = (opcode, flags, 0, descriptor, offset, address, length, call_flags)
        entry_offset = index * ENTRY_BYTES
        struct.pack_into(
            "BBHiqQII10xH20x", self.entries, entry_offset, *fields, self.personality_id
        )
        self.words[self.array_index + index] = index
        self.words[self.tail_index] += 1
        call_kernel(SYS_IO_URING_ENTER, self.descriptor, 1, 0, IORING_ENTER_SQ_WAKEUP, 0, 0)

    def wait_for_result(self):
        call_kernel(SYS_IO_URING_ENTER, self.descriptor, 0, 1, IORING_ENTER_GETEVENTS, 0, 0)
        index = self.words[self.head_index] % self.completion_count
        result = self.words[self.completions_index + 4 * index + 2]
        self.words[self.head_index] += 1
        return result

    def read_data(self, descriptor, buffer, offset=0, flags=0):
        """Returns the number of bytes, or a negative errno."""
        self.submit_request(IORING_OP_READ, descriptor, buffer, offset, flags)
        return self.wait_for_result()

    def write_data(self, descriptor, buffer, offset=0, write_flags=0):
        """Returns the number of bytes, or a negative errno."""
        self.submit_request(IORING_OP_WRITE, descriptor, buffer, offset, write_flags=write_flags)
        return self.wait_for_result()
