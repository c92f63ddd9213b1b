"""On a full file system, a 32-bit program cannot read a hole through O_RDWR.

Trigger: the file system is full. The pread64 of i386 reads a sparse file that nobody has mapped.
With --io-uring, an io_uring worker of a 64-bit program reads it instead.
Expected: the call returns zeros, because no store has used the overdraft.
Control: the pread64 of x86-64.
"""

import ctypes
import errno
import mmap
import os
import sys

from support.cluster import start_cluster
from support.files import MIB, PAGE_BYTES
from support.io_uring import Ring, get_address
from support.runner import IS_CONTROL, run_reproducer
from support.space import fill_file_system

MAP_32BIT = 0x40
IOSQE_ASYNC = 16
# push rbx; mov eax, 180; mov ebx, edi; xchg ecx, esi; xor edi, edi; int 0x80; pop rbx; ret
I386_PREAD_CODE = bytes.fromhex("53 b8b4000000 89fb 87f1 31ff cd80 5b c3")


def read_page(descriptor, offset):
    """Returns the number of bytes, or a negative errno."""
    if IS_CONTROL:
        return len(os.pread(descriptor, PAGE_BYTES, offset))
    if "--io-uring" in sys.argv:
        return Ring(1).read_data(descriptor, bytearray(PAGE_BYTES), offset, IOSQE_ASYNC)
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | MAP_32BIT
    memory = mmap.mmap(-1, 2 * PAGE_BYTES, flags, mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
    memory.write(I386_PREAD_CODE)
    call_pread = ctypes.CFUNCTYPE(*[ctypes.c_int] * 5)(get_address(memory))
    return call_pread(descriptor, get_address(memory) + PAGE_BYTES, PAGE_BYTES, offset)


def run_case():
    with start_cluster("--servers=1", "--capacity=32MiB", "--rtt=4ms") as cluster:
        with open(cluster.get_path(1, "image"), "wb") as file:
            file.truncate(64 * MIB)
        fill_file_system(cluster)
        descriptor = os.open(cluster.get_path(0, "image"), os.O_RDWR)
        results = {read_page(descriptor, index * MIB) for index in range(16)}
        return {PAGE_BYTES}, {errno.errorcode.get(-result, result) for result in results}


run_reproducer(run_case)
