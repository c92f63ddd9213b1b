"""Direct reads of a local file fill a mapped output while another thread maps that output.

Trigger: no fault and no second mount. Each mmap of a direct descriptor drops the pages of its file,
including those that a read has pinned. So an O_RDWR descriptor must not be direct.
Expected: after fsync, the output equals the input.
"""

import ctypes
import mmap
import os
import threading
from pathlib import Path

from support.cluster import start_cluster
from support.runner import run_reproducer

CHUNK_BYTES = 1 << 20
FILE_BYTES = 64 * CHUNK_BYTES
LIBC = ctypes.CDLL(None)
LIBC.mmap.restype = ctypes.c_void_p


def count_lost_pages(input_path: Path, output_path: Path) -> int:
    content = os.urandom(FILE_BYTES)
    input_path.write_bytes(content)
    source = os.open(input_path, os.O_RDONLY | os.O_DIRECT)
    os.fsync(source)
    output = os.open(output_path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(output, FILE_BYTES)
    is_finished = threading.Event()

    def map_first_page() -> None:
        while not is_finished.wait(0.001):
            address = LIBC.mmap(
                None, mmap.PAGESIZE, mmap.PROT_READ, mmap.MAP_SHARED, output, ctypes.c_long(0)
            )
            LIBC.munmap(ctypes.c_void_p(address), mmap.PAGESIZE)

    thread = threading.Thread(target=map_first_page, daemon=True)
    thread.start()
    with mmap.mmap(output, FILE_BYTES) as mapping:
        for offset in range(0, FILE_BYTES, CHUNK_BYTES):
            with memoryview(mapping) as view, view[offset : offset + CHUNK_BYTES] as buffer:
                assert os.preadv(source, [buffer], offset) == CHUNK_BYTES
        is_finished.set()
        thread.join()
        os.fsync(output)
    os.close(output)
    saved = output_path.read_bytes()
    return sum(
        saved[offset : offset + mmap.PAGESIZE] != content[offset : offset + mmap.PAGESIZE]
        for offset in range(0, FILE_BYTES, mmap.PAGESIZE)
    )


def run_case():
    with start_cluster("--servers=1", "--mounts=1") as cluster:
        paths = cluster.work_directory / "input", cluster.get_mount_path(0) / "output"
        return {"lost_page_count": 0}, {"lost_page_count": count_lost_pages(*paths)}


run_reproducer(run_case, needs_disk=True)
