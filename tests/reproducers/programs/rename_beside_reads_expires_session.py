"""A rename beside plain reads stalls a recall for over 5 s. With a short lease, locks are lost.

Trigger: no fault and no mapping. Each of two mounts reads a file through O_RDONLY. One process
overwrites a part of it through O_RDWR, and then renames it.
Expected: each round takes under 4 s, and the holder of an unrelated flock can still write.
Control: the process does not rename the file.
With --futimens, --setxattr or --fchmod that call replaces the rename.
"""

import fcntl
import os
import random
import sys
import time

from support.cluster import start_cluster
from support.files import get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer

FILE_BYTES = 200_000
WRITE_BYTES = 5000
DURATION_SECONDS = 20
MAX_ROUND_SECONDS = 4


def read_randomly(path):
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        get_outcome(os.pread, descriptor, FILE_BYTES, random.randrange(FILE_BYTES))
        time.sleep(0.0002)


def change_file(path, descriptor, round_index):
    os.pwrite(descriptor, b"y" * WRITE_BYTES, random.randrange(FILE_BYTES - WRITE_BYTES))
    if IS_CONTROL:
        return
    if "--futimens" in sys.argv:
        os.utime(descriptor)
    elif "--setxattr" in sys.argv:
        os.setxattr(descriptor, "user.round", b"%d" % round_index)
    elif "--fchmod" in sys.argv:
        os.fchmod(descriptor, 0o600 + round_index % 8)
    else:
        os.rename(path, f"{path}.new")
        os.rename(f"{path}.new", path)


def run_case():
    with start_cluster("--servers=1", "--rtt=2ms", "--lease=4s") as cluster:
        path = cluster.get_path(0, "file")
        write_file(path, b"x" * FILE_BYTES)
        for mount_index in range(2):
            cluster.start_caller(read_randomly, cluster.get_path(mount_index, "file"))
        locked_descriptor = os.open(cluster.get_path(0, "unrelated"), os.O_CREAT | os.O_WRONLY)
        fcntl.flock(locked_descriptor, fcntl.LOCK_EX)
        descriptor = os.open(path, os.O_RDWR)
        time.sleep(0.5)
        deadline = time.monotonic() + DURATION_SECONDS
        durations = [0]
        while (start_time := time.monotonic()) < deadline:
            outcome = get_outcome(change_file, path, descriptor, len(durations))
            durations.append(time.monotonic() - start_time)
            if outcome != "ok":
                break
        print(f"{len(durations)=} {max(durations)=:.1f}")
        assert cluster.count_locks("reclaimed") == 0, "a session has expired"
        return {"has_stalled": False, "change": "ok", "unrelated_write": "ok"}, {
            "has_stalled": max(durations) > MAX_ROUND_SECONDS,
            "change": outcome,
            "unrelated_write": get_outcome(os.write, locked_descriptor, b"x"),
        }


run_reproducer(run_case)
