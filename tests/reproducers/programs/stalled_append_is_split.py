"""An append that stalls on its buffer is split by another mount's record, with a full count.

Trigger: a write appends two pages through O_RDWR, with O_APPEND from fcntl, at an unaligned size.
The second page of its buffer maps a file of a paused mount. Another mount appends and saves a
record, the first mount reads the file, and the write continues.
Expected: the bytes that the write reports are contiguous, so it is whole or has a short count.
With --without-read, the first mount has no lease when the write continues.
With --rwf-append, the call has RWF_APPEND instead. With --direct too, the descriptor has O_WRONLY,
and each half of the record has 2 MiB.
Control: the other mount appends after the write has returned.
"""

import fcntl
import itertools
import mmap
import os
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.cluster import start_cluster
from support.files import MIB, PAGE_BYTES, read_file, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, make_outcome, run_reproducer

IS_DIRECT = "--direct" in sys.argv
HALF_BYTES = 2 * MIB if IS_DIRECT else PAGE_BYTES
CALL_FLAGS = os.RWF_APPEND if "--rwf-append" in sys.argv else 0


def run_case():
    with start_cluster("--servers=1", "--mounts=3", "--rtt=2ms") as cluster:
        write_file(cluster.get_path(1, "log"), b"x" * (PAGE_BYTES + 1000))
        write_file(cluster.get_path(1, "buffer"), b"w" * 2 * HALF_BYTES)
        with open(cluster.get_path(2, "buffer"), "rb") as file:
            buffer = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
        buffer.madvise(mmap.MADV_RANDOM)
        buffer[:HALF_BYTES] = b"w" * HALF_BYTES
        access_mode = os.O_WRONLY if IS_DIRECT else os.O_RDWR
        append_descriptor = os.open(cluster.get_path(0, "log"), access_mode)
        remote_descriptor = os.open(cluster.get_path(1, "log"), os.O_WRONLY | os.O_APPEND)

        writer = ThreadPoolExecutor(1)
        thread_id = writer.submit(threading.get_native_id).result()
        state_path = Path(f"/proc/self/task/{thread_id}/{'stack' if IS_DIRECT else 'wchan'}")
        cluster.send_signal("mount-2", signal.SIGSTOP)
        if CALL_FLAGS:
            append = writer.submit(os.pwritev, append_descriptor, [buffer], 0, CALL_FLAGS)
        else:
            fcntl.fcntl(append_descriptor, fcntl.F_SETFL, os.O_APPEND)
            append = writer.submit(os.write, append_descriptor, buffer)
        function_name = "filemap_fault" if IS_DIRECT else "folio"
        require_within(lambda: function_name in state_path.read_text())
        if IS_CONTROL:
            cluster.send_signal("mount-2", signal.SIGCONT)
            append.result(30)
        os.write(remote_descriptor, b"r" * PAGE_BYTES)
        os.fsync(remote_descriptor)
        if "--without-read" not in sys.argv:
            os.pread(append_descriptor, 1, 0)
        cluster.send_signal("mount-2", signal.SIGCONT)
        appended_bytes = append.result(30)
        content = read_file(cluster.get_path(1, "log"))
        runs = [f"{len(list(run))}*{chr(value)}" for value, run in itertools.groupby(content)]
        return make_outcome(
            b"w" * appended_bytes in content, "a contiguous record", f"{appended_bytes=} {runs=}"
        )


run_reproducer(run_case)
