"""sendfile, splice, copy_file_range, FIONREAD and page faults use an old size.

Trigger: a reader keeps a file open while another mount appends to it and closes it.
Expected: each call that starts after that close finds the appended bytes.
Control: the append runs on the reader's mount.
"""

import ctypes
import fcntl
import mmap
import os
import struct
import termios
import time

from support.files import LIBC, PAGE_BYTES, write_file
from support.processes import flush_mount
from support.runner import IS_CONTROL, run_on_mounts


def count_by_sendfile(descriptor, _path):
    return os.sendfile(os.pipe()[1], descriptor, PAGE_BYTES, PAGE_BYTES)


def count_by_splice(descriptor, _path):
    return os.splice(descriptor, os.pipe()[1], PAGE_BYTES)


def count_by_copy_file_range(descriptor, path):
    with open(path + ".copy", "wb") as output:
        return os.copy_file_range(descriptor, output.fileno(), PAGE_BYTES)


def count_by_fionread(descriptor, _path):
    return struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0]


def count_by_page_fault(descriptor, _path):
    # The mmap module would call fstat, which updates the size.
    LIBC.mmap.restype = ctypes.c_void_p
    address = LIBC.mmap(
        None,
        ctypes.c_size_t(2 * PAGE_BYTES),
        mmap.PROT_READ,
        mmap.MAP_SHARED,
        descriptor,
        ctypes.c_long(0),
    )
    if (pid := os.fork()) == 0:
        os._exit(int(ctypes.string_at(address + PAGE_BYTES, PAGE_BYTES) != b"b" * PAGE_BYTES))
    exit_code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    return PAGE_BYTES if exit_code == 0 else f"exit_code={exit_code}"


def run_case(mounts):
    writer_mount = mounts[0 if IS_CONTROL else 1]

    def count_appended_bytes(name, count_bytes, flags=os.O_RDONLY, delay=0):
        path = f"{mounts[0]}/{name}"
        write_file(f"{writer_mount}/{name}", b"a" * PAGE_BYTES)
        descriptor = os.open(path, flags)
        os.read(descriptor, PAGE_BYTES)
        write_file(f"{writer_mount}/{name}", b"b" * PAGE_BYTES, "ab")
        if delay:
            flush_mount(writer_mount)
            time.sleep(delay)
        return count_bytes(descriptor, path)

    actual = {}
    for count_bytes in (
        count_by_sendfile,
        count_by_splice,
        count_by_copy_file_range,
        count_by_fionread,
        count_by_page_fault,
    ):
        name = count_bytes.__name__.removeprefix("count_by_")
        actual[name] = count_appended_bytes(name, count_bytes)
    name = "sendfile with O_RDWR, 5 s after the commit"
    actual[name] = count_appended_bytes(name, count_by_sendfile, os.O_RDWR, delay=5)
    return dict.fromkeys(actual, PAGE_BYTES), actual


run_on_mounts(run_case)
