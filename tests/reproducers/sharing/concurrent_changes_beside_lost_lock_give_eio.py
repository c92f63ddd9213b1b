"""While a lost lock is open, simultaneous changes of an unrelated process give EIO.

Trigger: that process has its own descriptor of the locked file, so each change needs a probe. It
has more threads than the 256 duplicates that the daemon closes at one time.
Expected: other processes continue (docs/processes.md#lost-locks).
Control: no lock is lost.
"""

import collections
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from support.files import get_outcome
from support.lost_locks import lose_lock, start_lock_cluster
from support.runner import run_reproducer

THREAD_COUNT = 400
CALL_COUNT = 8  # Of each thread.


def create_children(path, barrier):
    barrier.wait()
    return [get_outcome(os.mkdir, f"{path}/{index}") for index in range(CALL_COUNT)]


def run_case():
    with start_lock_cluster() as cluster:
        lock_path = lose_lock(cluster)
        paths = [cluster.get_path(0, str(index)) for index in range(THREAD_COUNT)]
        for path in paths:
            os.mkdir(path)
        os.open(lock_path, os.O_RDONLY)
        barriers = [threading.Barrier(THREAD_COUNT)] * THREAD_COUNT
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            outcomes = sum(executor.map(create_children, paths, barriers), [])
        return {"ok": THREAD_COUNT * CALL_COUNT}, dict(collections.Counter(outcomes))


run_reproducer(run_case)
