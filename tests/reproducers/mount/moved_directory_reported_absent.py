"""A thread gets ENOENT for a directory that another mount has already moved into place.

Trigger: mount 0 moves the directory `job` from `waiting` to `ready`, back, and to `ready` again.
After each move is committed, one thread on mount 1 calls access("ready/job"). Another thread of
mount 1 calls stat on `waiting/job` after the second move, and on `ready` after the third. Nothing
is concurrent.
Expected: access succeeds after the third move.
Control: the other thread omits the stat of `ready`.
"""

import concurrent.futures
import ctypes
import os
import time

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    libc = ctypes.CDLL(None)
    with start_cluster(
        "--servers=1", "--edges=0"
    ) as cluster, concurrent.futures.ThreadPoolExecutor(1) as poller:
        polled_path = os.fsencode(cluster.get_path(1, "ready/job"))

        def poll_directory():
            # As in the loop of a C program, each call has the same values in all six registers.
            return poller.submit(libc.access, polled_path, os.F_OK, 0, 0, 0, 0).result(30) == 0

        def move_directory(source, target):
            os.rename(cluster.get_path(0, f"{source}/job"), cluster.get_path(0, f"{target}/job"))
            run_epochfs("flush", cluster.get_path(0))

        os.makedirs(cluster.get_path(0, "waiting/job"))
        os.mkdir(cluster.get_path(0, "ready"))
        os.stat(cluster.get_path(1, "waiting/job"))
        move_directory("waiting", "ready")
        results = [poll_directory()]
        move_directory("ready", "waiting")
        results.append(poll_directory())
        os.stat(cluster.get_path(1, "waiting/job"))
        move_directory("waiting", "ready")
        if not IS_CONTROL:
            os.stat(cluster.get_path(1, "ready"))
        start_time = time.monotonic()
        results.append(poll_directory())
        while not poll_directory() and time.monotonic() - start_time < 30:
            time.sleep(0.05)
        print(f"the directory became visible {time.monotonic() - start_time:.1f} s after the move")
        return [True, False, True], results


run_reproducer(run_case)
