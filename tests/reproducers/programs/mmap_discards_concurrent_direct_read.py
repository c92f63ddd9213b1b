"""A threaded copy from a local disk into a mapped file loses data, without another mount.

Trigger: no fault and no recall. Each thread maps its own window of the O_RDWR output, and fills it
with an O_DIRECT read of a local file. An mmap of a direct descriptor drops all pages of the file,
including those that the other threads' reads have pinned.
Expected: after fsync, the output equals the input.
Control: all windows are mapped before the first read.
"""

import ctypes
import mmap
import os
from concurrent.futures import ThreadPoolExecutor

from support.cluster import start_cluster
from support.files import LIBC, MIB, PAGE_BYTES, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer

SIZE_BYTES = 32 * MIB


def map_window(descriptor, offset):
    """Unlike mmap.mmap, this duplicates and closes no descriptor."""
    LIBC.mmap.restype = ctypes.c_long
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    address = LIBC.mmap(None, MIB, protection, mmap.MAP_SHARED, descriptor, ctypes.c_long(offset))
    return (ctypes.c_char * MIB).from_address(address)


def run_case():
    with start_cluster("--servers=1", "--mounts=1") as cluster:
        content = os.urandom(SIZE_BYTES)
        write_file(cluster.work_directory / "input", content)
        source = os.open(cluster.work_directory / "input", os.O_RDONLY | os.O_DIRECT)
        os.fsync(source)
        output = os.open(cluster.get_path(0, "output"), os.O_RDWR | os.O_CREAT)
        os.ftruncate(output, SIZE_BYTES)
        offsets = range(0, SIZE_BYTES, MIB)
        windows = {offset: map_window(output, offset) for offset in offsets if IS_CONTROL}

        def copy_window(offset):
            window = windows[offset] if IS_CONTROL else map_window(output, offset)
            return os.preadv(source, [window], offset)

        with ThreadPoolExecutor(4) as executor:
            assert sum(executor.map(copy_window, offsets)) == SIZE_BYTES
        os.fsync(output)
        saved = read_file(cluster.get_path(0, "output"))
        lost_count = sum(
            saved[offset : offset + PAGE_BYTES] != content[offset : offset + PAGE_BYTES]
            for offset in range(0, SIZE_BYTES, PAGE_BYTES)
        )
        return "0 lost pages", f"{lost_count} lost pages"


run_reproducer(run_case)
