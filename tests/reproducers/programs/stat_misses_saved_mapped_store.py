"""After a mapped store and msync, stat keeps the old st_blocks and mtime, so `tar -S` archives
zeros.

Trigger: a process extends a new file with ftruncate, stores to a mapping of it, and calls msync,
munmap and close. Other processes on the same mount call stat on the file meanwhile. No other mount
is active and there is no fault.
Expected: stat then shows the stored block and a later mtime, and `tar --sparse` archives the data.
Control: the other processes call stat on another file.
"""

import contextlib
import mmap
import os
import time

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, run_reproducer

FILE_BYTES = 65536
CONTENT = "linked output"
OBSERVER_COUNT = 4
DURATION_SECONDS = 20


def poll_attributes(path):
    os.nice(10)
    while True:
        with contextlib.suppress(FileNotFoundError):
            os.stat(path)


def write_through_mapping(path):
    """Returns the mtime from before the store."""
    with open(path, "x+b") as file:
        file.truncate(FILE_BYTES)
        previous_time_ns = os.fstat(file.fileno()).st_mtime_ns
        with mmap.mmap(file.fileno(), FILE_BYTES) as mapping:
            mapping.write(CONTENT.encode())
            mapping.flush()
    return previous_time_ns


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=2ms") as cluster:
        path, other_path = cluster.get_path(0, "output"), cluster.get_path(0, "other")
        write_file(other_path, b"")
        for _ in range(OBSERVER_COUNT):
            cluster.start_caller(poll_attributes, other_path if IS_CONTROL else path)
        deadline = time.monotonic() + DURATION_SECONDS
        round_count = 0
        while True:
            round_count += 1
            previous_time_ns = write_through_mapping(path)
            if os.stat(path).st_blocks == 0 or time.monotonic() > deadline:
                break
            os.unlink(path)
        print(f"{round_count=}")
        time.sleep(1)
        status = os.stat(path)
        script = f"tar --sparse -cC {cluster.get_path(0)} output | tar -xO | tr -d '\\0'"
        actual = {
            "has_blocks": status.st_blocks > 0,
            "has_later_mtime": status.st_mtime_ns > previous_time_ns,
            "archived": cluster.run_shell(script, 30),
        }
        return {"has_blocks": True, "has_later_mtime": True, "archived": CONTENT}, actual


run_reproducer(run_case)
