"""An unaligned `fallocate` deadlocks with page fills, and all users of the file hang.

Trigger: no fault, and one mount. One process zeroes or punches a range that starts inside the first
page of a file. Others store to that page outside the range, and read the file. The script does this
on several files, and stops the load at the first hang. With --append, another mount also appends.
Its recall then expires the session, which discards the stores, and every mutation gives EIO.
Expected: every call returns, and the mount stays writable.
Control: the same load with ranges that consist of whole pages.
"""

import mmap
import os
import random
import sys
import time

from support.cluster import start_cluster
from support.files import (
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    FALLOC_FL_ZERO_RANGE,
    allocate_range,
    get_outcome,
    write_file,
)
from support.processes import wait_until
from support.runner import IS_CONTROL, make_outcome, run_reproducer

LEASE_SECONDS = int(os.environ.get("LEASE_SECONDS", 10))
HAS_APPENDER = "--append" in sys.argv
FILE_COUNT = 6
LOAD_SECONDS = 50
HANG_SECONDS = 15
MODES = [FALLOC_FL_ZERO_RANGE, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE]


def zero_range(descriptor):
    offset = 4096 if IS_CONTROL else 100
    allocate_range(descriptor, random.choice(MODES), offset, random.choice([8192, 65536]))


def repeat_call(call, return_times, index, is_stopped):
    while not is_stopped[0]:
        get_outcome(*call)
        return_times[index] = time.monotonic()
        time.sleep(random.expovariate(300))


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms", f"--lease={LEASE_SECONDS}s") as cluster:
        calls = []
        for name in map(str, range(FILE_COUNT)):
            write_file(path := cluster.get_path(0, name), b"x" * 5000)
            calls.append((zero_range, os.open(path, os.O_WRONLY)))
            calls.append((mmap.mmap(os.open(path, os.O_RDWR), 8).__setitem__, 0, 1))
            calls.append((os.pread, os.open(path, os.O_RDONLY), 9000, 0))
            if HAS_APPENDER:
                appender = os.open(cluster.get_path(1, name), os.O_WRONLY | os.O_APPEND)
                calls.append((os.write, appender, b"x"))
        return_times = memoryview(mmap.mmap(-1, 8 * len(calls))).cast("d")
        is_stopped, caller_ids = mmap.mmap(-1, 1), []
        for index, call in enumerate(calls):
            return_times[index] = time.monotonic()
            caller_ids.append(
                cluster.start_caller(repeat_call, call, return_times, index, is_stopped)
            )
        is_hung = wait_until(
            lambda: time.monotonic() > min(return_times) + HANG_SECONDS, LOAD_SECONDS
        )
        is_stopped[0] = 1
        deadline = time.monotonic() + (4 * LEASE_SECONDS if HAS_APPENDER else 10)
        exit_codes = {
            cluster.wait_for_caller(caller_id, deadline - time.monotonic())
            for caller_id in caller_ids
        }
        expiry_count = cluster.read_log("server-0").count(" expired at ")
        mkdir_outcome = get_outcome(os.mkdir, cluster.get_path(0, "unrelated"))
        return make_outcome(
            not is_hung and exit_codes == {0} and mkdir_outcome == "ok",
            "no hang and no error",
            f"{is_hung=}, {expiry_count=}, {exit_codes=}, {mkdir_outcome=}",
        )


run_reproducer(run_case)
