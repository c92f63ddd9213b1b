"""A plain write to a live file fails with ESTALE while another mount writes a disjoint range.

Trigger: no fault. The daemon has no root, and may not trace the writer, which is not dumpable. It
writes the first part of a file sequentially, without any append flag. Another mount writes a later
part once.
Expected: every write succeeds.
Control: the writer is dumpable.
"""

import errno
import os
import time

from support.cluster import start_cluster
from support.files import LIBC, MIB, write_file
from support.runner import IS_CONTROL, run_reproducer

PR_SET_DUMPABLE = 4
ROUND_COUNT = 3


def write_sequentially(path):
    LIBC.prctl(PR_SET_DUMPABLE, int(IS_CONTROL), 0, 0, 0)
    descriptor = os.open(path, os.O_WRONLY)
    deadline = time.monotonic() + 0.6
    try:
        while time.monotonic() < deadline:
            os.write(descriptor, b"a" * 100)
    except OSError as error:
        return error.errno


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms") as cluster:
        results = []
        for index in range(ROUND_COUNT):
            paths = [cluster.get_path(mount_index, f"file-{index}") for mount_index in range(2)]
            write_file(paths[0], b"")
            caller_id = cluster.start_caller(write_sequentially, paths[0])
            time.sleep(0.2)
            with open(paths[1], "r+b") as file:
                os.pwrite(file.fileno(), b"b", 100 * MIB)
            exit_code = cluster.wait_for_caller(caller_id, 30)
            results.append(errno.errorcode.get(exit_code, exit_code))
        return [0] * ROUND_COUNT, results


run_reproducer(run_case, is_unprivileged=True)
