"""An append that follows another mount's completed truncation leaves a wrong offset.

Trigger: mount 0 has a log open for appending. Mount 1 truncates it within a page, to remove the
last record. Once that call has returned, mount 0 appends. No calls overlap and there is no fault.
Expected: the descriptor's offset is the end of the new record.
Control: the truncation ends at a page boundary.
"""

import os

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer

KEPT_BYTES = 4096 if IS_CONTROL else 4000
RECORD = b"new record\n"
ROUND_COUNT = 5


def run_case():
    with start_cluster("--servers=1") as cluster:
        flags = os.O_CREAT | os.O_APPEND | os.O_WRONLY
        descriptor = os.open(cluster.get_path(0, "log"), flags, 0o644)
        remote_descriptor = os.open(cluster.get_path(1, "log"), os.O_WRONLY)
        offsets = []
        for _ in range(ROUND_COUNT):
            os.write(descriptor, b"x" * 5000)
            os.ftruncate(remote_descriptor, KEPT_BYTES)
            os.write(descriptor, RECORD)
            offsets.append(os.lseek(descriptor, 0, os.SEEK_CUR))
        print(f"{offsets=}")
        return {KEPT_BYTES + len(RECORD)}, set(offsets)


run_reproducer(run_case)
