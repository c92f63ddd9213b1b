"""Listings and other calls beside another mount's moves unmount a tmpfs beneath the directories.

Trigger: another mount exchanges two directories within one parent and between two parents, and
renames a third back and forth. Meanwhile processes list the parents with attributes, and call
stat, statvfs, mkdir, readlink and chmod on those names. It is a race.
Expected: all mounts move with their directories.
Control: no process uses the directories.
"""

import collections
import os
import random
import threading
import time

from support.cluster import start_cluster
from support.files import LIBC, get_outcome, list_mount_points
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer

AT_FDCWD = -100
RENAME_EXCHANGE = 2
DURATION_SECONDS = 20
PAIRS = (("a/current", "a/next"), ("b/data", "c/data"), ("d/old", "e/new"))


def list_parent(path):
    for entry in os.scandir(os.path.dirname(path)):
        entry.stat()


def create_existing_directory(path):
    if "/d/" not in path and "/e/" not in path:
        os.mkdir(path)


def change_mode(path):
    os.chmod(path, 0o755)


CALLS = (list_parent, os.stat, os.statvfs, create_existing_directory, os.readlink, change_mode)


def repeat_call(function, paths, counts, stop_event):
    while not stop_event.wait(random.uniform(0, 0.02)):
        counts[f"{function.__name__} {get_outcome(function, random.choice(paths))}"] += 1


def run_case():
    with start_cluster("--servers=1", "--rtt=2ms") as cluster:
        mount, mover = cluster.get_path(0), cluster.get_path(1)
        names = [name for pair in PAIRS for name in pair]
        os.mkdir(f"{mount}/e")
        for name in names[:-1]:
            os.makedirs(f"{mount}/{name}/scratch")
            run_command("mount", "-t", "tmpfs", "scratch", f"{mount}/{name}/scratch")
        expected_count = len(list_mount_points(mount))
        counts, stop_event = collections.Counter(), threading.Event()
        paths = [f"{mount}/{name}" for name in names]
        threads = [
            threading.Thread(target=repeat_call, args=(call, paths, counts, stop_event))
            for call in ([] if IS_CONTROL else CALLS)
        ]
        for thread in threads:
            thread.start()
        deadline, round_count = time.monotonic() + DURATION_SECONDS, 0
        while len(list_mount_points(mount)) == expected_count and time.monotonic() < deadline:
            for pair in PAIRS:
                source, target = (f"{mover}/{name}".encode() for name in pair)
                if pair != PAIRS[-1]:
                    assert LIBC.renameat2(AT_FDCWD, source, AT_FDCWD, target, RENAME_EXCHANGE) == 0
                else:
                    os.rename(*((target, source) if round_count % 2 else (source, target)))
            round_count += 1
        stop_event.set()
        for thread in threads:
            thread.join()
        print(f"round_count={round_count}", sorted(counts.items()), list_mount_points(mount))
        return f"mount_count={expected_count}", f"mount_count={len(list_mount_points(mount))}"


run_reproducer(run_case)
