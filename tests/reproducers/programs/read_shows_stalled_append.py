"""A plain read returns a stalled append in place of a record that another mount has saved.

Trigger: a writev appends two pages through O_RDWR, with O_APPEND from fcntl. It has the current
offset, and blocks on the first page of its buffer. Another mount appends and saves a record, and
this mount reads it. The writev then copies its first page, and blocks on the second. Each page of
the buffer maps a file of a paused mount. Nobody maps the log.
Expected: each pread returns that record. It may wait for the append.
Control: the other mount appends before the writev starts.
"""

import fcntl
import mmap
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from support.cluster import start_cluster
from support.files import PAGE_BYTES, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

BUFFER_MOUNT_INDEXES = [2, 3]
READ_TIMEOUT_SECONDS = 2


def map_buffer(cluster, mount_index):
    write_file(cluster.get_path(1, f"buffer{mount_index}"), b"w" * PAGE_BYTES)
    with open(cluster.get_path(mount_index, f"buffer{mount_index}"), "rb") as file:
        return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)


def save_record(descriptor):
    os.write(descriptor, b"r" * PAGE_BYTES)
    os.fsync(descriptor)


def run_case():
    with start_cluster("--servers=1", "--mounts=4", "--rtt=2ms") as cluster:
        write_file(cluster.get_path(1, "log"), b"x" * PAGE_BYTES)
        buffers = [map_buffer(cluster, index) for index in BUFFER_MOUNT_INDEXES]
        append_descriptor = os.open(cluster.get_path(0, "log"), os.O_RDWR)
        fcntl.fcntl(append_descriptor, fcntl.F_SETFL, os.O_APPEND)
        read_descriptor = os.open(cluster.get_path(0, "log"), os.O_RDONLY)
        remote_descriptor = os.open(cluster.get_path(1, "log"), os.O_WRONLY | os.O_APPEND)
        if IS_CONTROL:
            save_record(remote_descriptor)
            os.fstat(append_descriptor)

        writer, reader = ThreadPoolExecutor(1), ThreadPoolExecutor(2)
        thread_id = writer.submit(threading.get_native_id).result()
        wchan_path = Path(f"/proc/self/task/{thread_id}/wchan")
        for index in BUFFER_MOUNT_INDEXES:
            cluster.send_signal(f"mount-{index}", signal.SIGSTOP)
        append = writer.submit(os.writev, append_descriptor, buffers)
        require_within(lambda: "folio" in wchan_path.read_text())
        if not IS_CONTROL:
            save_record(remote_descriptor)
        reads = [reader.submit(os.pread, read_descriptor, 4, PAGE_BYTES)]
        wait(reads, READ_TIMEOUT_SECONDS)

        cluster.send_signal("mount-2", signal.SIGCONT)
        wait([append], 0.5)
        reads.append(reader.submit(os.pread, read_descriptor, 4, PAGE_BYTES))
        wait(reads[1:], READ_TIMEOUT_SECONDS)
        cluster.send_signal("mount-3", signal.SIGCONT)
        print("appended_bytes:", append.result(30))
        reads.append(reader.submit(os.pread, read_descriptor, 4, PAGE_BYTES))
        return [b"rrrr"] * 3, [read.result(30) for read in reads]


run_reproducer(run_case)
