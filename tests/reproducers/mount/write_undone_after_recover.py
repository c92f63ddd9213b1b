"""After `epochfs recover`, the write-back of a mapped page undoes a completed and fsynced write.

Trigger: a chmod of a file in use is discarded, and the mount is recovered. Afterwards, a process
opens and writes the file. Meanwhile another maps it with O_APPEND, which drops its cached pages,
and stores to another byte of the write's last page. A short pause of the daemon makes the READ and
the WRITE arrive together.
Expected: after fsync, another mount reads the written bytes.
Control: the discarded chmod is of an unrelated directory.
"""

import ctypes
import mmap
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support.cluster import start_cluster
from support.files import LIBC, PAGE_BYTES, read_file, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

FILE_BYTES = 200 * PAGE_BYTES
WRITE_BYTES = FILE_BYTES - 1024
ROUND_COUNT = 200
QUEUED_REQUEST_COUNT = 64


def store_last_byte(descriptor):
    """Python's mmap would wait for a GETATTR."""
    LIBC.mmap.restype = ctypes.c_void_p
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    address = LIBC.mmap(None, FILE_BYTES, protection, mmap.MAP_SHARED, descriptor, 0)
    LIBC.madvise(ctypes.c_void_p(address), FILE_BYTES, mmap.MADV_RANDOM)
    ctypes.memset(address + FILE_BYTES - 1, 1, 1)
    time.sleep(0.03)  # munmap writes the page back.
    LIBC.munmap(ctypes.c_void_p(address), FILE_BYTES)


def count_lost_bytes(cluster):
    path = cluster.get_path(0, "project/file")
    descriptor = os.open(path, os.O_RDWR)
    append_descriptor = os.open(path, os.O_RDWR | os.O_APPEND)
    mapper = cluster.start_user_process(0)
    executor = ThreadPoolExecutor(QUEUED_REQUEST_COUNT + 1)
    for index in range(ROUND_COUNT):
        data = bytes([index + 1]) * WRITE_BYTES
        os.pread(descriptor, FILE_BYTES, 0)
        os.pwrite(descriptor, b"x", 0)  # The next write then sends no GETXATTR.
        cluster.send_signal("mount-0", signal.SIGSTOP)
        time.sleep(0.005)
        for _ in range(QUEUED_REQUEST_COUNT):
            executor.submit(os.fstatvfs, descriptor)
        time.sleep(0.005)
        write = executor.submit(os.pwrite, descriptor, data, 0)
        time.sleep(0.01)
        mapper.start_call(store_last_byte, append_descriptor)
        time.sleep(0.01)
        cluster.send_signal("mount-0", signal.SIGCONT)
        if (results := (write.result(), mapper.get_result())) != (WRITE_BYTES, "OK"):
            raise RuntimeError(f"the write and the store returned {results}")
        os.fsync(descriptor)
        if os.pread(descriptor, WRITE_BYTES, 0) != data:
            print(f"the content differs in round {index}")
            content = read_file(cluster.get_path(1, "project/file"))
            return WRITE_BYTES - content.count(index + 1, 0, WRITE_BYTES)
    return 0


def run_case():
    with start_cluster(
        "--servers=1", "--edges=0", "--rtt=0ms", "--lease=3s", "-o", "busy_poll=0"
    ) as cluster:
        for name in ("project", "other"):
            os.mkdir(cluster.get_path(0, name))
        write_file(cluster.get_path(0, "project/file"), bytes(FILE_BYTES))
        cluster.flush_mount(0)
        os.open(cluster.get_path(0, "project/file"), os.O_PATH)  # Keeps the kernel inode.
        cluster.partition_nodes("mount-0")
        os.chmod(cluster.get_path(0, "other" if IS_CONTROL else "project/file"), 0o775)
        time.sleep(6)
        cluster.heal_partitions()
        require_within(lambda: cluster.get_status(0)["discarded"], 30, "the discard")
        time.sleep(1)
        cluster.run_mount_command("recover", 0)
        return {"lost_byte_count": 0}, {"lost_byte_count": count_lost_bytes(cluster)}


run_reproducer(run_case)
