"""A cut office delays each directory rename in an unrelated tree by a lease period, and ".." is
old.

Trigger: on mount 1, one mv into the cut office's own directory waits. Mount 0 then moves a
directory of another tree, which mount 1 has open and the cut office has never used.
Expected: the rename takes a few round trips, and mount 1 then shows the new path and answers ".."
with the new parent, still during the cut.
Control: no mv waits on mount 1.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, make_outcome, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--mounts=3", "--sites=3", "--lease=6s") as cluster:
        mover, watcher, isolated = map(cluster.get_path, range(3))
        for name in ("tree/old/build", "tree/new", "outbox", "offices"):
            os.makedirs(f"{mover}/{name}")
        for name in ("old", "new"):
            write_file(f"{mover}/tree/{name}/config", name.encode())
        write_file(f"{watcher}/outbox/file", b"data")
        os.mkdir(f"{isolated}/offices/inbox")
        os.stat(f"{watcher}/offices/inbox")
        write_file(f"{isolated}/offices/inbox/other", b"data")
        descriptor = os.open(f"{watcher}/tree/old/build", os.O_PATH)
        inbox = os.open(f"{watcher}/offices/inbox", os.O_PATH)
        write_file(f"{isolated}/offices/inbox/file", b"data")
        cluster.partition_nodes("site-2")
        if not IS_CONTROL:
            cluster.start_caller(
                lambda: os.rename(f"{watcher}/outbox/file", "file", dst_dir_fd=inbox)
            )
        time.sleep(10)  # The cut session expires.
        actual = []
        for source, target in (("old", "new"), ("new", "old"), ("old", "new")):
            start_time = time.monotonic()
            os.rename(f"{mover}/tree/{source}/build", f"{mover}/tree/{target}/build")
            actual.append(round(time.monotonic() - start_time, 1))
        with ThreadPoolExecutor(1) as pool:
            opening = pool.submit(os.open, "../config", os.O_RDONLY, dir_fd=descriptor)
            is_answered = bool(wait([opening], timeout=3).done)
            path = os.path.relpath(os.readlink(f"/proc/self/fd/{descriptor}"), watcher)
            cluster.heal_partitions()
            content = os.read(opening.result(), 10)
        return make_outcome(
            max(actual) < 3 and (is_answered, content, path) == (True, b"new", "tree/new/build"),
            "renames below 3 s, True, b'new' and tree/new/build",
            (actual, is_answered, content, path),
        )


run_reproducer(run_case)
