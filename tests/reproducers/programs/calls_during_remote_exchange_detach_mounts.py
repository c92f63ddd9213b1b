"""Calls beside another mount's exchange of two directories unmount a tmpfs beneath them.

Trigger: several processes use both directories at random times. It is a race.
Expected: both mounts move with their directories.
Control: no process uses the directories.
"""

import os
import random
import time

from support.cluster import start_cluster
from support.files import LIBC, get_outcome, list_mount_points, read_file, write_file
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer

AT_FDCWD = -100
RENAME_EXCHANGE = 2
NAMES = ("current", "next")


def repeat_call(function, *arguments):
    while True:
        get_outcome(function, *arguments)
        time.sleep(random.uniform(0, 0.15))


def run_case():
    with start_cluster("--servers=1", "--rtt=2ms") as cluster:
        mount, mover = cluster.get_path(0), cluster.get_path(1)
        for name in NAMES:
            os.makedirs(f"{mount}/{name}/scratch")
            write_file(f"{mount}/{name}/input", b"data")
            run_command("mount", "-t", "tmpfs", "scratch", f"{mount}/{name}/scratch")
        os.symlink("current", f"{mount}/link")
        descriptors = [os.open(f"{mount}/{name}", os.O_RDONLY) for name in NAMES]
        expected_count = len(list_mount_points(mount))
        for descriptor in [] if IS_CONTROL else descriptors:
            cluster.start_caller(repeat_call, os.fstat, descriptor)
            cluster.start_caller(repeat_call, os.stat, f"{mount}/next")
            cluster.start_caller(repeat_call, os.listdir, f"{mount}/current")
            for name in ("current", "link"):
                cluster.start_caller(repeat_call, os.stat, f"{mount}/current")
                cluster.start_caller(repeat_call, read_file, f"{mount}/{name}/input")
                cluster.start_caller(repeat_call, write_file, f"{mount}/{name}/{name}.log", b"")
        paths = [f"{mover}/{name}".encode() for name in NAMES]
        deadline, exchange_count = time.monotonic() + 90, 0
        while len(list_mount_points(mount)) == expected_count and time.monotonic() < deadline:
            assert LIBC.renameat2(AT_FDCWD, paths[0], AT_FDCWD, paths[1], RENAME_EXCHANGE) == 0
            exchange_count += 1
            time.sleep(0.05)
        print(f"exchange_count={exchange_count}")
        return f"mount_count={expected_count}", f"mount_count={len(list_mount_points(mount))}"


run_reproducer(run_case)
