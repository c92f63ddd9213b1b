"""After a mount's own RENAME_EXCHANGE has returned, `lstat` and `open` there give ESTALE.

Trigger: mount 0 exchanges `a/b` with `c/b` in four trees, whose directories other mounts have
looked up. A partition beyond the lease ends its session during an exchange. No other mount
changes anything, and each tree is used by one thread of mount 0, so no call races with a change.

Expected: each `lstat` and `open` after an exchange succeeds, and finds the exchanged directory.
The control has no partition.
"""

import ctypes
import errno
import random
import threading
import time
from pathlib import Path

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer

AT_FDCWD = -100
RENAME_EXCHANGE = 2
TREE_COUNT = 4
DURATION_SECONDS = 155
CLUSTER_OPTIONS = ("--servers=1", "--shards=3", "--sites=2", "--mounts=3", "--rtt=10ms")
libc = ctypes.CDLL(None, use_errno=True)


def read_identity(path):
    """Returns the content of `path`, or the failed call and its errno name."""
    for name, function in (("lstat", path.lstat), ("open", path.read_text)):
        try:
            content = function()
        except OSError as error:
            return f"{name} gave {errno.errorcode[error.errno]}"
    return content


def exchange_directories(tree_path, failures, stop_event):
    identities = {"a": "a", "c": "c"}
    source, target = (bytes(tree_path / name / "b") for name in "ac")
    while not stop_event.is_set():
        start_time = time.monotonic()
        if libc.renameat2(AT_FDCWD, source, AT_FDCWD, target, RENAME_EXCHANGE) != 0:
            failures.append(f"renameat2 gave {errno.errorcode[ctypes.get_errno()]}")
            stop_event.set()
        end_time = time.monotonic()
        identities = {"a": identities["c"], "c": identities["a"]}
        while time.monotonic() < end_time + (0.8 if end_time - start_time > 1 else 0.1):
            time.sleep(0.02)
            name = random.choice("ac")
            if (result := read_identity(tree_path / name / "b/identity")) != identities[name]:
                failures.append(f"{result} {time.monotonic() - end_time:.2f} s after the exchange")
                stop_event.set()


def look_up_directories(mount_path):
    while True:
        for suffix in (f"{random.choice('ac')}/b/identity", "a/b/absent"):
            read_identity(mount_path / f"tree-{random.randrange(TREE_COUNT)}" / suffix)
        time.sleep(0.02)


def run_case():
    with start_cluster(*CLUSTER_OPTIONS, "--lease=2s", "-o", "busy_poll=0") as cluster:
        tree_paths = [Path(cluster.get_path(0, f"tree-{index}")) for index in range(TREE_COUNT)]
        for tree_path in tree_paths:
            for name in "ac":
                (tree_path / name / "b").mkdir(parents=True)
                (tree_path / name / "b/identity").write_text(name)
        for index in (1, 2):
            cluster.start_caller(look_up_directories, cluster.get_mount_path(index))
        failures, stop_event = [], threading.Event()
        threads = [
            threading.Thread(target=exchange_directories, args=(path, failures, stop_event))
            for path in tree_paths
        ]
        for thread in threads:
            thread.start()
        deadline = time.monotonic() + DURATION_SECONDS
        while not stop_event.wait(2) and time.monotonic() < deadline:
            if not IS_CONTROL:
                cluster.partition_nodes("site-0")
                time.sleep(3.3)
                cluster.heal_partitions()
        stop_event.set()
        for thread in threads:
            thread.join()
        print(f"session_count={cluster.count_sessions(0)}")
        return [], failures[:3]


if __name__ == "__main__":
    run_reproducer(run_case)
