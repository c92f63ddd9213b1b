"""A cycle of `fcntl` locks between hidden callers blocks without EDEADLK.

Trigger: no fault. The daemons have no root and may not trace their callers. Two processes on two
mounts each lock one byte, and then wait for the other's byte.
Expected: one of the two calls fails with EDEADLK within 5 s.
Control: the daemons may trace the callers.
"""

import errno
import fcntl
import multiprocessing
import os
import signal

from support.cluster import start_cluster
from support.files import write_file
from support.processes import is_process_running, wait_until
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import forbid_tracing

TIMEOUT_SECONDS = 5


def lock_both_bytes(path, first_offset, barrier):
    """Returns the errno of the second lock, or 0."""
    if not IS_CONTROL:
        forbid_tracing()
    descriptor = os.open(path, os.O_WRONLY)
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, first_offset)
    barrier.wait()
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 1 - first_offset)
    except OSError as error:
        return error.errno
    return 0


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--rtt=2ms", "-o", "busy_poll=0") as cluster:
        write_file(cluster.get_path(0, "file"), b"..")
        barrier = multiprocessing.Barrier(3, timeout=60)
        caller_ids = [
            cluster.start_caller(lock_both_bytes, cluster.get_path(index, "file"), index, barrier)
            for index in range(2)
        ]
        barrier.wait()
        wait_until(lambda: not any(map(is_process_running, caller_ids)), TIMEOUT_SECONDS)
        os.kill(caller_ids[0], signal.SIGKILL)  # Ends a cycle that still exists.
        exit_codes = {cluster.wait_for_caller(caller_id, 60) for caller_id in caller_ids}
        assert exit_codes <= {0, errno.EDEADLK, -signal.SIGKILL}, exit_codes
        return {0, errno.EDEADLK}, exit_codes


run_reproducer(run_case, is_unprivileged=True)
