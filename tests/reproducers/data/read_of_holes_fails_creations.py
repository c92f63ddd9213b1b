"""After a read of a sparse file, a symlink on its mount gets ENOSPC on an empty file system.

Trigger: no fault. A program reads 240 MiB of holes through an O_RDWR descriptor, so the cached
pages hold most of the capacity of 256 MiB. The same mount then creates 20 MiB of symlinks.
Expected: the pages give up their space, and each call succeeds.
Control: the descriptor is read-only.
"""

import os

from support.cluster import start_cluster
from support.files import MIB, get_outcome
from support.runner import IS_CONTROL, run_reproducer


def create_symlinks(directory):
    for index in range(5000):
        os.symlink("x" * 4000, f"{directory}/{index}")


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=2ms", "--capacity=256MiB") as cluster:
        path = cluster.get_path(0, "sparse")
        with open(path, "wb") as file:
            file.truncate(240 * MIB)
        with open(path, "rb" if IS_CONTROL else "r+b", buffering=0) as file:
            while file.read(MIB):
                pass
            return "ok", get_outcome(create_symlinks, cluster.get_path(0))


run_reproducer(run_case)
