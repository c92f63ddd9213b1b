"""An open file description lock stays in force after the last close of its descriptor.

Trigger: no fault. On mount 0, a process opens an uncached file, takes a read lock with F_OFD_SETLK,
reads 32 KiB and closes the file while read-ahead is in flight. A write lock is then requested with
F_OFD_SETLK, alternately on mount 0 and on mount 1. The link has 40 ms and 20 Mbit/s.
Expected: no lock is refused, because nobody holds one.
Control: the reader locks with F_SETLK.
"""

import fcntl
import os
import struct
import time

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer

FILE_COUNT = 8


def set_lock(file, command, lock_type):
    fcntl.fcntl(file, command, struct.pack("hhqqi", lock_type, os.SEEK_SET, 0, 0, 0))


def run_case():
    with start_cluster(
        "--servers=1", "--sites=2", "--bandwidth=20Mbit", "-o", "busy_poll=0"
    ) as cluster:
        for index in range(FILE_COUNT):
            directory = cluster.get_mount_path(1) / str(index)
            directory.mkdir()
            (directory / f"file-{index}").write_bytes(os.urandom(2 << 20))
        cluster.flush_mount(1)

        reader_command = fcntl.F_SETLK if IS_CONTROL else fcntl.F_OFD_SETLK
        refusal_counts = [0, 0]
        for index in range(FILE_COUNT):
            path, mount_index = f"{index}/file-{index}", index % 2
            with open(cluster.get_path(mount_index, path), "ab") as next_holder:
                with open(cluster.get_path(0, path), "rb", buffering=0) as reader:
                    set_lock(reader, reader_command, fcntl.F_RDLCK)
                    for _ in range(2):
                        reader.read(16 << 10)
                try:
                    set_lock(next_holder, fcntl.F_OFD_SETLK, fcntl.F_WRLCK)
                except BlockingIOError:
                    refusal_counts[mount_index] += 1
            time.sleep(1)
        message = "{} refusals on the same mount, {} on the other mount"
        return message.format(0, 0), message.format(*refusal_counts)


run_reproducer(run_case)
