"""While an asynchronous write sleeps on its buffer, each ENOSPC of another mount takes 12 s.

Trigger: an io_submit writes through the page cache from a mapping of a paused mount. Another mount
fills the file system.
Expected: the blocked write gives up its space, so the other mount can store nothing more after it.
Control: the write completes before the file system is filled.
"""

import os
import signal
import time

from support.cluster import start_cluster
from support.files import BLOCK_BYTES, MIB, PAGE_BYTES, write_file
from support.misplaced_appends import BlockedAppend
from support.runner import IS_CONTROL, make_outcome, run_reproducer
from support.space import list_block_ranges, write_ranges

CLUSTER_OPTIONS = ("--servers=1", "--shards=1", "--mounts=3", "--rtt=60ms", "--capacity=16MiB")


def append_until_full(descriptor):
    start_time = time.monotonic()
    ranges = list_block_ranges(os.fstat(descriptor).st_size, 128 * MIB)
    written_bytes = write_ranges(descriptor, ranges)
    os.fsync(descriptor)
    print(f"{written_bytes=} duration_seconds={time.monotonic() - start_time:.1f}")
    return written_bytes


def run_case():
    with start_cluster(*CLUSTER_OPTIONS) as cluster:
        write_file(cluster.get_path(1, "file"), b"x" * PAGE_BYTES)
        descriptor = os.open(cluster.get_path(1, "filler"), os.O_WRONLY | os.O_CREAT)
        append = BlockedAppend(cluster, b"w", lambda remote: os.pwrite(remote, b"x", 2 * MIB))
        if IS_CONTROL:
            cluster.send_signal("mount-2", signal.SIGCONT)
            append.outcome.result()
        for _ in range(2):
            append_until_full(descriptor)
        cluster.send_signal("mount-2", signal.SIGCONT)
        append.outcome.result()
        held_bytes = append_until_full(descriptor)
        return make_outcome(held_bytes <= 2 * BLOCK_BYTES, "no held space", f"{held_bytes=}")


run_reproducer(run_case)
