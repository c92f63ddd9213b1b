"""A directory keeps its old path after another mount's rename has returned. No fault is injected.

Trigger: the watching mount renames an unrelated directory at the same time, which the other mount
has listed once.
Expected: after each rename, the kernel's path of the open directory is the new one.
Control: the watching mount renames nothing.
With --between-directories that directory alternates between two parents, and the other mount has
it open.
"""

import itertools
import os
import sys

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer

CHANGES_PARENT = "--between-directories" in sys.argv


def rename_repeatedly(parent):
    def get_path(index):
        return f"{parent}/odd/{index}" if CHANGES_PARENT and index % 2 else f"{parent}/{index}"

    for index in itertools.count():
        os.rename(get_path(index), get_path(index + 1))


def run_case():
    with start_cluster("--servers=1", "--rtt=60ms") as cluster:
        mover, watcher = cluster.get_path(0), cluster.get_path(1)
        os.makedirs(f"{mover}/tree/build")
        os.makedirs(f"{watcher}/unrelated/0")
        os.listdir(f"{mover}/unrelated/0")
        if CHANGES_PARENT:
            os.mkdir(f"{watcher}/unrelated/odd")
            os.open(f"{mover}/unrelated/0", os.O_PATH)
        if not IS_CONTROL:
            cluster.start_caller(rename_repeatedly, f"{watcher}/unrelated")
        descriptor = os.open(f"{watcher}/tree/build", os.O_PATH)
        source = "/tree/build"
        for index in range(20):
            target = f"/tree/{index}/build"
            os.mkdir(f"{mover}/tree/{index}")
            os.rename(mover + source, mover + target)
            actual = os.readlink(f"/proc/self/fd/{descriptor}").removeprefix(watcher)
            if actual != target:
                break
            source = target
        return target, actual


run_reproducer(run_case)
