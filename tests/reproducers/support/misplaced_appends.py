"""A cached append that has an outdated offset and is blocked before its copy."""

import fcntl
import mmap
import os
import re
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.aio import create_context, submit_write
from support.files import get_outcome, write_file
from support.processes import require_within


def append_asynchronously(descriptor, data):
    """The daemon learns only from the WRITE that this call appends."""
    if (result := submit_write(create_context(), descriptor, data, 0)) < 0:
        raise OSError(-result, os.strerror(-result))


class BlockedAppend:
    """Appends `data` to "file" on mount 0. Its buffer is a mapping of mount 2, which is paused.

    `extend_file` runs during the recall of the append, and receives a descriptor of mount 1. A
    subprocess would block until resume_append, because it closes a descriptor of mount 2. The
    append copies the first `resident_bytes` before it blocks.
    """

    def __init__(self, cluster, data, extend_file, resident_bytes=0):
        self.cluster = cluster
        write_file(cluster.get_path(1, "buffer"), data)
        with open(cluster.get_path(2, "buffer"), "rb") as file:
            buffer = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
        if resident_bytes:
            buffer.madvise(mmap.MADV_RANDOM)
            buffer[:resident_bytes] = data[:resident_bytes]
            buffer.madvise(mmap.MADV_NORMAL)
        self.descriptor = os.open(cluster.get_path(0, "file"), os.O_RDWR)
        fcntl.fcntl(self.descriptor, fcntl.F_SETFL, os.O_APPEND)
        self.remote_descriptor = os.open(cluster.get_path(1, "file"), os.O_RDWR)
        os.pwrite(self.remote_descriptor, os.pread(self.remote_descriptor, 1, 0), 0)
        executor = ThreadPoolExecutor(1)
        self.thread_id = executor.submit(threading.get_native_id).result()
        cluster.send_signal("mount-2", signal.SIGSTOP)
        self.outcome = executor.submit(get_outcome, append_asynchronously, self.descriptor, buffer)
        self.wait_for_sleep("request|folio")
        extend_file(self.remote_descriptor)
        self.wait_for_sleep("folio")

    def wait_for_sleep(self, wchan_pattern):
        path = Path(f"/proc/self/task/{self.thread_id}/wchan")
        require_within(lambda: re.search(wchan_pattern, path.read_text()), 120, "a sleep", 0.001)

    def resume_append(self):
        """Returns once the append has sent a WRITE."""
        self.cluster.send_signal("mount-2", signal.SIGCONT)
        self.wait_for_sleep("request|futex")
