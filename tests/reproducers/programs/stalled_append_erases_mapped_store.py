"""A stalled append erases a store to a shared mapping, and fsync reports no error.

Trigger: a write appends through O_RDWR, with O_APPEND from fcntl. It has the current offset, and
blocks on its buffer, which maps a file of a paused mount. Another mount appends and saves a record.
A mapping on the first mount then stores to that record, and the write continues.
Expected: another mount reads the stored byte, or the fsync of the mapping's descriptor fails.
Control: the store follows the return of the write.
"""

import fcntl
import mmap
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.cluster import start_cluster
from support.files import PAGE_BYTES, get_outcome, read_file, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, make_outcome, run_reproducer

HEADER_BYTES = 100
STORE_OFFSET = 1000


def run_case():
    with start_cluster("--servers=1", "--mounts=3", "--rtt=2ms") as cluster:
        write_file(cluster.get_path(1, "log"), b"x" * HEADER_BYTES)
        write_file(cluster.get_path(1, "buffer"), b"w" * PAGE_BYTES)
        with open(cluster.get_path(2, "buffer"), "rb") as file:
            buffer = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
        append_descriptor = os.open(cluster.get_path(0, "log"), os.O_RDWR)
        fcntl.fcntl(append_descriptor, fcntl.F_SETFL, os.O_APPEND)
        store_descriptor = os.open(cluster.get_path(0, "log"), os.O_RDWR)
        remote_descriptor = os.open(cluster.get_path(1, "log"), os.O_WRONLY | os.O_APPEND)

        writer = ThreadPoolExecutor(1)
        thread_id = writer.submit(threading.get_native_id).result()
        wchan_path = Path(f"/proc/self/task/{thread_id}/wchan")
        cluster.send_signal("mount-2", signal.SIGSTOP)
        append = writer.submit(os.write, append_descriptor, buffer)
        require_within(lambda: "folio" in wchan_path.read_text())
        os.write(remote_descriptor, b"r" * PAGE_BYTES)
        os.fsync(remote_descriptor)
        if IS_CONTROL:
            cluster.send_signal("mount-2", signal.SIGCONT)
            append.result(30)
        mapping = mmap.mmap(store_descriptor, PAGE_BYTES)
        mapping[STORE_OFFSET] = ord("s")
        cluster.send_signal("mount-2", signal.SIGCONT)
        appended_bytes = append.result(30)
        outcome = get_outcome(os.fsync, store_descriptor)
        content = read_file(cluster.get_path(1, "log"))
        counts = {letter: content.count(letter.encode()) for letter in "rws"}
        return make_outcome(
            outcome != "ok" or content[STORE_OFFSET] == ord("s"),
            "the stored byte, or an error of fsync",
            f"fsync={outcome} {appended_bytes=} {counts=}",
        )


run_reproducer(run_case)
