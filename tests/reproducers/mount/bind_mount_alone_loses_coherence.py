"""A bind mount gives outdated sizes, or blocks, once the original mount point is unmounted.

Trigger: a mount of a root daemon is bind-mounted, as for a container, and its original path is then
unmounted. Through the bind mount, a process calls fstat and lseek(SEEK_END) while mount 0 keeps
shrinking the file.
Expected: no lseek misses a truncation that returned before it started, and every call returns.
Control: the original path stays mounted.
"""

import ctypes
import mmap
import os
import random
import subprocess
import time

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.mounts import add_mount
from support.runner import IS_CONTROL, run_reproducer

DURATION_SECONDS = 12
BLOCKED_SECONDS = 10


def start_truncations(path, size_bytes, end_time):
    """The child stores the size of its last completed truncation in `size_bytes`."""
    process_id = os.fork()
    if process_id == 0:
        try:
            while time.monotonic() < end_time:
                os.truncate(path, size_bytes.value - 1)
                size_bytes.value -= 1
                time.sleep(random.choice([0, 0, 0.002, 0.02]))
            os._exit(0)
        finally:
            os._exit(1)
    return process_id


def start_reader(path, size_bytes, end_time, stale_count):
    process_id = os.fork()
    if process_id == 0:
        try:
            descriptor = os.open(path, os.O_RDONLY)
            while time.monotonic() < end_time:
                os.fstat(descriptor)
                max_size_bytes = size_bytes.value
                stale_count.value += os.lseek(descriptor, 0, os.SEEK_END) > max_size_bytes
        finally:
            os._exit(0)
    return process_id


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--mounts=1", "--rtt=2ms") as cluster:
        original_path, bind_path = f"{cluster.directory}/original", f"{cluster.directory}/bind"
        daemon = add_mount(cluster, original_path, "rw")
        os.mkdir(bind_path)
        subprocess.run(["mount", "--bind", original_path, bind_path], check=True, timeout=30)
        if not IS_CONTROL:
            subprocess.run(["umount", "-i", original_path], check=True, timeout=30)
        size_bytes = ctypes.c_int64.from_buffer(mmap.mmap(-1, mmap.PAGESIZE))
        size_bytes.value = 10_000_000
        write_file(cluster.get_path(0, "file"), b"")
        os.truncate(cluster.get_path(0, "file"), size_bytes.value)
        end_time = time.monotonic() + DURATION_SECONDS
        process_id = start_truncations(cluster.get_path(0, "file"), size_bytes, end_time)
        stale_count = ctypes.c_int64.from_buffer(mmap.mmap(-1, mmap.PAGESIZE))
        reader_id = start_reader(f"{bind_path}/file", size_bytes, end_time, stale_count)
        assert os.waitpid(process_id, 0)[1] == 0, "a truncation failed"
        time.sleep(BLOCKED_SECONDS)
        is_blocked = os.waitpid(reader_id, os.WNOHANG)[0] == 0
        if is_blocked:
            print(read_file(f"/proc/{reader_id}/stack").decode())
            daemon.kill()
            os.waitpid(reader_id, 0)
        return (
            "0 outdated sizes, reader blocked: False",
            f"{stale_count.value} outdated sizes, reader blocked: {is_blocked}",
        )


run_reproducer(run_case)
