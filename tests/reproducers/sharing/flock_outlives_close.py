"""A flock stays in force after the last close of its descriptor, while read-ahead is in flight.


Trigger: on mount 0, a process opens an uncached file, takes a shared flock, reads the first 32 KiB
and closes the file. The kernel sends RELEASE only once its read-ahead has been answered. Directly
after the close, an exclusive non-blocking flock is taken, alternately on mount 0 and on mount 1. No
fault is injected; the link has 40 ms and 20 Mbit/s.

Expected: no lock is refused, because nobody holds one.
With --control the process calls flock(LOCK_UN) before the close.
"""

import fcntl
import os
import time

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer

FILE_COUNT = 16


def run_case():
    with start_cluster(
        "--servers=1", "--sites=2", "--bandwidth=20Mbit", "-o", "busy_poll=0"
    ) as cluster:
        for index in range(FILE_COUNT):
            directory = cluster.get_mount_path(1) / str(index)
            directory.mkdir()
            (directory / f"file-{index}").write_bytes(os.urandom(2 << 20))
        cluster.flush_mount(1)

        refusal_counts = [0, 0]
        for index in range(FILE_COUNT):
            path, mount_index = f"{index}/file-{index}", index % 2
            with open(cluster.get_mount_path(mount_index) / path, "rb") as next_holder:
                with open(cluster.get_mount_path(0) / path, "rb", buffering=0) as reader:
                    fcntl.flock(reader, fcntl.LOCK_SH)
                    for _ in range(2):
                        reader.read(16 << 10)
                    if IS_CONTROL:
                        fcntl.flock(reader, fcntl.LOCK_UN)
                try:
                    fcntl.flock(next_holder, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    refusal_counts[mount_index] += 1
            time.sleep(1)
        message = "{} refusals on the same mount, {} on the other mount"
        return message.format(0, 0), message.format(*refusal_counts)


run_reproducer(run_case)
