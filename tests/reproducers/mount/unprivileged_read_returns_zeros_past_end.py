"""On an unprivileged mount, read returns zeros past the end of a file that another mount shrank.

Trigger: no fault. The daemon has no root and may not trace its callers. One process polls the file
with stat. Another has it open, and reads it after mount 0 has replaced 20,000 bytes by 100.
Expected: read returns 100 bytes, and SEEK_END returns 100.
Control: no stat process.
With --unlinked the name by which the reader opened the file is removed.
"""

import os
import signal
import sys
import time

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import forbid_tracing

ROUND_COUNT = 20


def start_poller(path):
    process_id = os.fork()
    if process_id == 0:
        try:
            while not IS_CONTROL:
                os.stat(path)
                time.sleep(0.0005)
        finally:
            os._exit(0)
    return process_id


def run_case():
    calls = {
        "read": lambda descriptor: len(os.pread(descriptor, 65536, 0)),
        "SEEK_END": lambda descriptor: os.lseek(descriptor, 0, os.SEEK_END),
    }
    with start_cluster("--servers=1", "--edges=0", "--rtt=2ms") as cluster:
        forbid_tracing()
        source_path, path = cluster.get_path(0, "file"), cluster.get_path(1, "file")
        write_file(source_path, b"")
        descriptor = os.open(path, os.O_RDONLY)
        if "--unlinked" in sys.argv:
            os.link(source_path, cluster.get_path(0, "link"))
            os.unlink(source_path)
            source_path, path = cluster.get_path(0, "link"), descriptor
        poller_id = start_poller(path)
        sizes = {name: set() for name in calls}
        try:
            for name in list(calls) * ROUND_COUNT:
                write_file(source_path, b"a" * 20000)
                os.pread(descriptor, 65536, 0)
                write_file(source_path, b"b" * 100)
                sizes[name].add(calls[name](descriptor))
        finally:
            os.close(descriptor)
            os.kill(poller_id, signal.SIGKILL)
            os.waitpid(poller_id, 0)
        return {name: {100} for name in calls}, sizes


run_reproducer(run_case, is_unprivileged=True)
