"""One O_APPEND write is split by another mount's append, because its buffer is being downloaded.

Trigger: mount 0 appends with one write from a mapping of another file, which it has not cached.
Mount 1 appends short records meanwhile. The link has 20 Mbit/s, and no fault is injected.
Expected: the bytes that the write reports are contiguous in the log.
Control: the write uses a copy of the mapping.
"""

import mmap
import os
import time

from support.cluster import start_cluster
from support.files import MIB, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer

RECORD_BYTES = 12 * MIB


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--bandwidth=20Mbit") as cluster:
        record = os.urandom(RECORD_BYTES)
        write_file(cluster.get_path(1, "input"), record)
        write_file(cluster.get_path(1, "log"), b"")
        stop_path = cluster.work_directory / "stop"

        def append_short_records():
            descriptor = os.open(cluster.get_path(1, "log"), os.O_WRONLY | os.O_APPEND)
            while not stop_path.exists():
                os.write(descriptor, b"short record")
                time.sleep(0.1)

        source = os.open(cluster.get_path(0, "input"), os.O_RDONLY)
        mapping = mmap.mmap(source, RECORD_BYTES, prot=mmap.PROT_READ)
        buffer = mapping[:] if IS_CONTROL else mapping
        descriptor = os.open(cluster.get_path(0, "log"), os.O_WRONLY | os.O_APPEND)
        process_id = cluster.start_caller(append_short_records)
        start_time = time.monotonic()
        written_bytes = os.write(descriptor, buffer)
        print(f"written_bytes={written_bytes} in {time.monotonic() - start_time:.1f} s")
        stop_path.touch()
        assert cluster.wait_for_caller(process_id, 30) == 0
        is_whole = record[:written_bytes] in read_file(cluster.get_path(0, "log"))
        return "a whole record", "a whole record" if is_whole else "a split record"


run_reproducer(run_case)
