"""While a write into a hole sleeps on its buffer, each ENOSPC of another mount takes 12 s.

Trigger: a pwrite into a sparse file copies from a mapping of a paused mount. Another mount fills
the file system.
Expected: a further write of that mount is refused within 8 s.
Control: the pwrite completes before the file system is filled.
"""

import mmap
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.cluster import start_cluster
from support.files import MIB, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, make_outcome, run_reproducer
from support.space import list_block_ranges, write_ranges

CLUSTER_OPTIONS = ("--servers=1", "--shards=1", "--mounts=3", "--capacity=16MiB", "--lease=60s")


def append_until_full(descriptor):
    start_time = time.monotonic()
    write_ranges(descriptor, list_block_ranges(os.fstat(descriptor).st_size, 128 * MIB))
    return time.monotonic() - start_time


def run_case():
    with start_cluster(*CLUSTER_OPTIONS) as cluster, ThreadPoolExecutor(1) as executor:
        write_file(cluster.get_path(1, "buffer"), b"w" * MIB)
        filler = os.open(cluster.get_path(1, "filler"), os.O_WRONLY | os.O_CREAT)
        with open(cluster.get_path(2, "buffer"), "rb") as file:
            buffer = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
        descriptor = os.open(cluster.get_path(0, "file"), os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, 4 * MIB)
        os.fsync(descriptor)
        wchan_path = Path(
            f"/proc/self/task/{executor.submit(threading.get_native_id).result()}/wchan"
        )
        cluster.send_signal("mount-2", signal.SIGSTOP)
        try:
            write = executor.submit(os.pwrite, descriptor, buffer, 0)
            require_within(lambda: "folio" in wchan_path.read_text(), 30, "a sleep", 0.001)
            if IS_CONTROL:
                cluster.send_signal("mount-2", signal.SIGCONT)
                write.result()
            append_until_full(filler)
            duration_seconds = append_until_full(filler)
        finally:
            cluster.send_signal("mount-2", signal.SIGCONT)
        return make_outcome(duration_seconds < 8, "ENOSPC within 8 s", f"{duration_seconds=:.1f}")


run_reproducer(run_case)
