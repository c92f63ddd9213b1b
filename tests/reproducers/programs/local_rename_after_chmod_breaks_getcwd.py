"""After a chmod of an ancestor, a rename on the same mount makes getcwd fail with ENOENT.

Trigger: no fault, one mount, one user. The owner changes top from 0755 to 0750. One process then
renames its working directory top/old to top/new and back, while others call stat on both names.
Expected: after each rename, getcwd returns the new path, as on ext4.
With --move, top is private from the start, and the tree is moved within it instead of the chmod.
With --exchange, both names exist, and the process exchanges them.
With --control, top does not change.
"""

import collections
import os
import sys
import time

from support.cluster import start_cluster
from support.files import LIBC, create_object, get_outcome
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

DURATION_SECONDS = 5
IS_EXCHANGE = "--exchange" in sys.argv
AT_FDCWD = -100
RENAME_EXCHANGE = 2


def exchange_paths(source, target):
    paths = (AT_FDCWD, source.encode(), AT_FDCWD, target.encode())
    assert LIBC.renameat2(*paths, RENAME_EXCHANGE) == 0


def rename_working_directory(tree_path):
    counts = collections.Counter()
    names = ["old", "new"]
    os.chdir(f"{tree_path}/old")
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        (exchange_paths if IS_EXCHANGE else os.rename)(*(f"{tree_path}/{name}" for name in names))
        names.reverse()
        time.sleep(0.002)
        counts[get_outcome(os.getcwd)] += 1
    return counts


def stat_name(path):
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        if get_outcome(os.stat, path) != "ok":
            time.sleep(0.001)


def run_case():
    options = ("--servers=1", "--shards=1", "--edges=0", "--mounts=1", "--rtt=1ms")
    with start_cluster(*options) as cluster:
        is_move = "--move" in sys.argv
        top_path = cluster.get_path(0, "top")
        tree_path = f"{top_path}/tree"
        create_object(top_path, USER_ID, 0o700 if is_move else 0o755)
        for name in ("tree", "tree/old", "archive", *["tree/new"] * IS_EXCHANGE):
            create_object(f"{top_path}/{name}", USER_ID, 0o755)
        if is_move and not IS_CONTROL:
            os.rename(tree_path, tree_path := f"{top_path}/archive/tree")
        elif not IS_CONTROL:
            os.chmod(top_path, 0o750)
        renamer, *readers = (cluster.start_user_process(USER_ID) for _ in range(3))
        renamer.start_call(rename_working_directory, tree_path)
        for reader, name in zip(readers, ("old", "new")):
            reader.start_call(stat_name, f"{tree_path}/{name}")
        counts = renamer.get_result()
    print(dict(counts))
    return ["ok"], sorted(counts)


run_reproducer(run_case)
