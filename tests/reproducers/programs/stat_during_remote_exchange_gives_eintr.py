"""A stat stalls for 2 s and fails with EINTR, without a signal, beside another mount's exchange.

Trigger: two open directories each have a subdirectory "tmp", and a tmpfs is mounted on an unrelated
directory of that name. Several processes use both directories while another mount exchanges them.
Expected: every call succeeds. No call overlaps two exchanges, which can give ESTALE (bug 72).
Control: the mount point has another name.
"""

import mmap
import os
import random
import time

from support.cluster import start_cluster
from support.files import LIBC, get_outcome, read_file, write_file
from support.processes import require_within, run_command
from support.runner import IS_CONTROL, run_reproducer

AT_FDCWD = -100
RENAME_EXCHANGE = 2
NAMES = ("current", "next")


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms") as cluster:
        mount, mover = cluster.get_path(0), cluster.get_path(1)
        mount_point = f"{mount}/unrelated/{'scratch' if IS_CONTROL else 'tmp'}"
        os.makedirs(mount_point)
        run_command("mount", "-t", "tmpfs", "scratch", mount_point)
        for name in NAMES:
            os.makedirs(f"{mount}/{name}/tmp")
            write_file(f"{mount}/{name}/input", b"data")
            os.open(f"{mount}/{name}", os.O_RDONLY)
        calls = {
            "stat": lambda: os.stat(f"{mount}/current"),
            "stat_of_next": lambda: os.stat(f"{mount}/next"),
            "listdir": lambda: os.listdir(f"{mount}/current"),
            "read": lambda: read_file(f"{mount}/current/input"),
            "write": lambda: write_file(f"{mount}/current/output", b""),
        }
        first_error = mmap.mmap(-1, 64)
        call_names = 2 * list(calls)
        call_counts = memoryview(mmap.mmap(-1, 8 * len(call_names))).cast("q")

        def repeat_call(index, name):
            while (outcome := get_outcome(calls[name])) == "ok":
                call_counts[index] += 1
                time.sleep(random.random() / 1000)
            first_error.write(f"{outcome} from {name}".encode().ljust(64, b"\0"))

        def wait_for_calls(old_counts):
            require_within(
                lambda: first_error[0] or all(map(int.__lt__, old_counts, call_counts)),
                description="the calls that overlap an exchange",
                interval_seconds=0.001,
            )

        for index, name in enumerate(call_names):
            cluster.start_caller(repeat_call, index, name)
        paths = [f"{mover}/{name}".encode() for name in NAMES]
        deadline, exchange_count = time.monotonic() + 30, 0
        while not first_error[0] and time.monotonic() < deadline:
            assert LIBC.renameat2(AT_FDCWD, paths[0], AT_FDCWD, paths[1], RENAME_EXCHANGE) == 0
            exchange_count += 1
            old_counts = list(call_counts)
            time.sleep(0.05)
            wait_for_calls(old_counts)
        print(f"exchange_count={exchange_count}")
        return "ok", first_error[:].rstrip(b"\0").decode() or "ok"


run_reproducer(run_case)
