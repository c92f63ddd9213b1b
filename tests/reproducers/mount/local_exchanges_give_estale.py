"""An exchange of two directories fails with ESTALE, although no other mount changes anything.

Trigger: no fault. Four processes on one mount exchange directories between two parents. Another
mount has created those directories, keeps descriptors of them, and is idle.
Expected: each exchange succeeds, because all names always exist.
Control: the renaming mount has created the directories, and the other mount does not know them.
"""

import collections
import ctypes
import errno
import os
import random

from support.cluster import start_cluster
from support.files import LIBC
from support.runner import IS_CONTROL, run_reproducer

AT_FDCWD = -100
RENAME_EXCHANGE = 2
NAMES = ["a/x", "a/y", "b/x", "b/y"]
ROUND_COUNT = 20


def exchange_directories(directory, seed):
    generator = random.Random(seed)
    errors = []
    for _ in range(3):
        source, target = (f"{directory}/{name}".encode() for name in generator.sample(NAMES, 2))
        if LIBC.renameat2(AT_FDCWD, source, AT_FDCWD, target, RENAME_EXCHANGE) != 0:
            errors.append(errno.errorcode[ctypes.get_errno()])
    return errors


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms") as cluster:
        processes = [cluster.start_user_process(0) for _ in range(4)]
        error_counts = collections.Counter()
        for round_index in range(ROUND_COUNT):
            for name in NAMES:
                path = cluster.get_path(1 if IS_CONTROL else 0, f"{round_index}/{name}")
                os.makedirs(path)
                os.open(path, os.O_PATH)
            directory = cluster.get_path(1, str(round_index))
            for index, process in enumerate(processes):
                process.start_call(exchange_directories, directory, f"{round_index}-{index}")
            for process in processes:
                error_counts.update(process.get_result())
        return {}, dict(error_counts)


run_reproducer(run_case)
