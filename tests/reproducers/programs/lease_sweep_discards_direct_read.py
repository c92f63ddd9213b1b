"""A read from a local disk into a mapped file loses its data, on a single mount without a fault.

Trigger: a process reuses a shared mapping of an existing file as the buffer of O_DIRECT reads from
a local file. All pages are cached, so the daemon sees no fill for 30 s, takes the file for idle and
drops its pages, including those that the read has pinned.
Expected: after each read, the mapping holds the data that was read, and msync saves it.
Control: the reads do not use O_DIRECT.
"""

import mmap
import os
import time

from support.cluster import start_cluster
from support.files import MIB, PAGE_BYTES, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer

SIZE_BYTES = 4 * MIB
FILE_COUNT = 8
DURATION_SECONDS = 115


def repeat_read(path, source_path, versions, stop_path):
    """Returns 1 if the file lacks data of the last read after msync."""
    source = os.open(source_path, os.O_RDONLY | (0 if IS_CONTROL else os.O_DIRECT))
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
    start_time, read_count = time.monotonic(), 0
    while time.monotonic() < start_time + DURATION_SECONDS and not stop_path.exists():
        expected = versions[read_count % 2]
        assert os.preadv(source, [mapping], read_count % 2 * SIZE_BYTES) == SIZE_BYTES
        read_count += 1
        if mapping[::PAGE_BYTES] != expected[::PAGE_BYTES]:
            print(f"read_count={read_count} after {time.monotonic() - start_time:.1f} s")
            stop_path.touch()
    mapping.flush()
    return int(read_file(path) != expected)


def run_case():
    with start_cluster("--servers=1", "--mounts=1") as cluster:
        source_path, stop_path = cluster.work_directory / "source", cluster.work_directory / "stop"
        paths = [cluster.get_path(0, f"file-{index}") for index in range(FILE_COUNT)]
        versions = [os.urandom(SIZE_BYTES) for _ in range(2)]
        write_file(source_path, b"".join(versions))
        for path in paths:
            write_file(path, versions[1])
        cluster.restart_node("mount-0")
        caller_ids = [
            cluster.start_caller(repeat_read, path, source_path, versions, stop_path)
            for path in paths
        ]
        exit_codes = [cluster.wait_for_caller(pid, DURATION_SECONDS + 30) for pid in caller_ids]
        assert set(exit_codes) <= {0, 1}, exit_codes
        return "0 files with lost data", f"{sum(exit_codes)} files with lost data"


run_reproducer(run_case)
