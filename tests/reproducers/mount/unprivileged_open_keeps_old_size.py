"""On an unprivileged mount, sendfile after a new open finds a written file empty.

Trigger: no fault. The daemon has no root; it may trace its callers. Two processes on mount 1 add
and remove hard links of an empty file. Mount 0 writes and closes it. Mount 1 then opens it and
calls sendfile at offset 0.
Expected: 5,000 bytes in every round.
Control: no link processes.
"""

import os
import signal
import time

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.runner import IS_CONTROL, run_reproducer

ROUND_COUNT = 200


def start_linker(path, link_path):
    process_id = os.fork()
    if process_id == 0:
        try:
            while not IS_CONTROL:
                os.link(path, link_path)
                os.unlink(link_path)
        finally:
            os._exit(0)
    return process_id


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--rtt=1ms") as cluster:
        source_path, path = cluster.get_path(0, "file"), cluster.get_path(1, "file")
        write_file(source_path, b"")
        linker_ids = [start_linker(path, f"{path}-{index}") for index in range(2)]
        output = os.open("/dev/null", os.O_WRONLY)
        sizes = set()
        try:
            for round_index in range(ROUND_COUNT):
                write_file(source_path, b"")
                read_file(path)
                write_file(source_path, b"a" * 5000, "ab")
                time.sleep(round_index % 2 * 0.02)
                descriptor = os.open(path, os.O_RDONLY)
                sizes.add(os.sendfile(output, descriptor, 0, 65536))
                os.close(descriptor)
                if sizes != {5000}:
                    break
        finally:
            for process_id in linker_ids:
                os.kill(process_id, signal.SIGKILL)
                os.waitpid(process_id, 0)
        return {5000}, sizes


run_reproducer(run_case, is_unprivileged=True)
