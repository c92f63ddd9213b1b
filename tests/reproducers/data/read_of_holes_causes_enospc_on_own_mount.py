"""After a read of a sparse file, its own mount gets ENOSPC on an empty file system.

Trigger: no fault. A program reads 480 MiB of holes through an O_RDWR descriptor, so the cached
pages hold that much of the capacity of 512 MiB. The same mount then preallocates 50 MiB for another
file. This is repeated 5 times. With --control another mount preallocates. With --write it writes
instead.

Expected: the pages give up their space, and each call succeeds.
"""

import os
import sys

from support.cluster import start_cluster
from support.files import MIB, get_outcome, write_random_file
from support.runner import IS_CONTROL, run_reproducer

ROUND_COUNT = 5


def use_space(path):
    if "--write" in sys.argv:
        write_random_file(path, 50 * MIB)
        return
    with open(path, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, 50 * MIB)


def run_case():
    with start_cluster(
        "--servers=1", f"--rtt={os.environ.get('RTT', '2ms')}", "--capacity=512MiB"
    ) as cluster:
        outcomes, path = [], cluster.get_path(1 if IS_CONTROL else 0, "other")
        for _ in range(ROUND_COUNT):
            with open(cluster.get_path(0, "sparse"), "w+b", buffering=0) as file:
                file.truncate(480 * MIB)
                while file.read(MIB):
                    pass
                outcomes.append(get_outcome(use_space, path))
                get_outcome(os.unlink, path)
        return ["ok"] * ROUND_COUNT, outcomes


run_reproducer(run_case)
