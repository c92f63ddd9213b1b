"""System calls of i386 from an x86-64 process."""

import ctypes
import mmap

from support.files import MIB, PAGE_BYTES
from support.io_uring import get_address

MAP_32BIT = 0x40
# push rbx; mov eax, 4; mov ebx, edi; mov ecx, esi; int 0x80; pop rbx; ret
WRITE_CODE = bytes.fromhex("53 b804000000 89fb 89f1 cd80 5b c3")


def make_write_function(descriptor):
    """The function returns the number of bytes, or a negative errno."""
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | MAP_32BIT
    memory = mmap.mmap(-1, MIB, flags, mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
    memory.write(WRITE_CODE)
    call_write = ctypes.CFUNCTYPE(*[ctypes.c_int] * 4)(get_address(memory))

    def write_data(data):
        memory[PAGE_BYTES : PAGE_BYTES + len(data)] = data
        return call_write(descriptor, get_address(memory) + PAGE_BYTES, len(data))

    return write_data
