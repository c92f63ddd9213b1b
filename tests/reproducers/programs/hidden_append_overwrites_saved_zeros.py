"""An untraceable append overwrites another mount's saved record if that begins with zero bytes.

Trigger: no fault. The daemon has no root. A process that is not dumpable appends 4 bytes with
RWF_APPEND, while another mount appends and saves 64-bit big-endian counters.
Expected: the log consists of exactly the records whose write succeeded.
Control: the counters are little-endian, so their first 4 bytes are not all zero.
"""

import os
import time

from support.cluster import start_cluster
from support.files import get_outcome, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import forbid_tracing

RECORD_COUNT = 60


def append_marks(path, stop_path):
    forbid_tracing()
    descriptor = os.open(path, os.O_WRONLY)
    while not stop_path.exists():
        assert get_outcome(os.pwritev, descriptor, [b"MARK"], 0, os.RWF_APPEND) in ("ok", "ESTALE")
        time.sleep(0.002)


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms") as cluster:
        path, stop_path = cluster.get_path(1, "log"), cluster.work_directory / "stop"
        write_file(path, b"")
        caller_id = cluster.start_caller(append_marks, cluster.get_path(0, "log"), stop_path)
        byte_order = "little" if IS_CONTROL else "big"
        records = [(index + 1).to_bytes(8, byte_order) for index in range(RECORD_COUNT)]
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
        for record in records:
            assert os.write(descriptor, record) == len(record)
            os.fsync(descriptor)
        stop_path.touch()
        assert cluster.wait_for_caller(caller_id, 30) == 0
        content = read_file(path)
        lost_count = sum(record not in content for record in records)
        return "0 overwritten records", f"{lost_count} overwritten records"


run_reproducer(run_case, is_unprivileged=True)
