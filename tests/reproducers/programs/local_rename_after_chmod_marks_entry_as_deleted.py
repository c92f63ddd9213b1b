"""After a chmod, a rename on the same mount makes /proc show its object as deleted.

Trigger: no fault, one mount, one user. The owner changes top from 0755 to 0750. One process then
renames the open file top/old to top/new and back, while others call stat on both names.
Expected: after each rename, the descriptor's link in /proc has the new path, as on ext4.
With --directory, the object is a directory, and its own mode changes before each rename instead.
With --control, no mode changes.
"""

import collections
import os
import sys
import time

from support.cluster import start_cluster
from support.files import create_object, get_outcome
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

DURATION_SECONDS = 5
IS_DIRECTORY = "--directory" in sys.argv


def rename_open_object(paths):
    counts = collections.Counter()
    descriptor = os.open(paths[0], os.O_RDONLY)
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        if IS_DIRECTORY and not IS_CONTROL:
            os.chmod(paths[0], 0o755)
            os.chmod(paths[0], 0o700)
        os.rename(*paths)
        paths.reverse()
        time.sleep(0.002)
        counts["ok" if os.readlink(f"/proc/self/fd/{descriptor}") == paths[0] else "deleted"] += 1
    return counts


def stat_name(path):
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        if get_outcome(os.stat, path) != "ok":
            time.sleep(0.0005)


def run_case():
    options = ("--servers=1", "--shards=1", "--edges=0", "--mounts=1", "--rtt=1ms")
    with start_cluster(*options, "-o", "busy_poll=0") as cluster:
        top_path = cluster.get_path(0, "top")
        paths = [f"{top_path}/old", f"{top_path}/new"]
        create_object(top_path, USER_ID, 0o755)
        if not IS_CONTROL and not IS_DIRECTORY:
            os.chmod(top_path, 0o750)
        create_object(paths[0], USER_ID, 0o755, None if IS_DIRECTORY else b"")
        renamer, *readers = (cluster.start_user_process(USER_ID) for _ in range(3))
        renamer.start_call(rename_open_object, paths)
        for reader, path in zip(readers, paths):
            reader.start_call(stat_name, path)
        counts = renamer.get_result()
    print(dict(counts))
    return ["ok"], sorted(counts)


run_reproducer(run_case)
