"""A mount point is detached while two mounts move the directory that contains it.

Trigger: no fault; one round trip takes 1 ms. Each of six directories has a tmpfs beneath it on
mount 1. One process on each mount renames and exchanges them within their parent, and never
replaces or removes one. Six more processes on mount 1 use their paths.
Expected: all six stay mounted.
With --control, only mount 1 moves directories.
"""

import os
import random
import time
from pathlib import Path

from support.cluster import start_cluster
from support.files import LIBC, get_outcome
from support.processes import run_command, wait_until
from support.runner import IS_CONTROL, run_reproducer

DURATION_SECONDS = 40
MOUNT_COUNT = 6
AT_FDCWD = -100
RENAME_NOREPLACE = 1
RENAME_EXCHANGE = 2
CALLS = [os.readlink, os.statvfs, os.listxattr]


def choose_path(base_path):
    return f"{base_path}/parent/d{random.randrange(7)}"


def move_directories(base_path):
    while True:
        source, target = (choose_path(base_path).encode() for _ in range(2))
        flags = random.choice([RENAME_NOREPLACE, RENAME_EXCHANGE])
        LIBC.renameat2(AT_FDCWD, source, AT_FDCWD, target, flags)
        time.sleep(random.uniform(0, 0.005))


def use_paths(base_path):
    while True:
        get_outcome(random.choice(CALLS), choose_path(base_path))
        time.sleep(0.003)


def count_mounts():
    lines = Path("/proc/self/mounts").read_text().splitlines()
    return sum(line.startswith("scratch ") for line in lines)


def run_case():
    with start_cluster("--servers=1", "--rtt=1ms", "-o", "busy_poll=0") as cluster:
        for index in range(MOUNT_COUNT):
            name = f"parent/d{index}/scratch"
            os.makedirs(cluster.get_path(0, name))
            run_command("mount", "-t", "tmpfs", "scratch", cluster.get_path(1, name))
        for index in [1] if IS_CONTROL else [0, 1]:
            cluster.start_caller(move_directories, cluster.get_path(index))
        for _ in range(6):
            cluster.start_caller(use_paths, cluster.get_path(1))
        start_time = time.monotonic()
        wait_until(lambda: count_mounts() < MOUNT_COUNT, DURATION_SECONDS)
        print(f"ran for {time.monotonic() - start_time:.1f} s")
        return f"{MOUNT_COUNT} mounts", f"{count_mounts()} mounts"


run_reproducer(run_case)
