"""Restricted mounts stall small writes of other mounts in their office for 5 s.

Trigger: no fault. Four mounts take turns at a `chmod` of ancestors and an overwrite of part of a
file with two links. One restricted mount reads the files, and another writes one byte.
Expected: no overwrite takes 4.5 s. With --control, those two credentials have --root.
"""

import os
import random
import time

from support.cluster import start_cluster
from support.files import create_object, write_file
from support.mounts import start_mount
from support.runner import IS_CONTROL, Outcome, run_reproducer

MOUNT_COUNT = 4
LOAD_SECONDS = 22
STALL_SECONDS = 4.5


def access_files(mount_path, flags):
    descriptors = [os.open(f"{mount_path}/1/d/{index}", flags) for index in range(MOUNT_COUNT)]
    while True:
        descriptor = random.choice(descriptors)
        if flags == os.O_RDONLY:
            os.pread(descriptor, 5000, 0)
        else:
            os.pwrite(descriptor, b"w", 8000)
            os.fsync(descriptor)
        time.sleep(0.003)


def run_case():
    options = ["--servers=1", "--shards=4", f"--mounts={MOUNT_COUNT}", "--edges=1", "--rtt=2ms"]
    with start_cluster(*options, "-o", "busy_poll=0") as cluster:

        def select_path(name):
            return cluster.get_path(random.randrange(MOUNT_COUNT), name)

        for index in (1, 2):
            os.mkdir(cluster.get_path(3 - index, index))
            os.mkdir(cluster.get_path(index, f"{index}/d"))
        for index in range(MOUNT_COUNT):
            create_object(path := cluster.get_path(index, f"1/d/{index}"), 0, 0o666, b"p" * 9000)
            os.link(path, cluster.get_path(index, f"2/d/{index}"))
        credential_options = ("--root",) if IS_CONTROL else ("--users", 1000, "--groups", 1000)
        for name, flags in (("reader", os.O_RDONLY), ("writer", os.O_WRONLY)):
            mount_path = start_mount(cluster, name, credential_options)
            cluster.start_caller(access_files, mount_path, flags)
        deadline = time.monotonic() + LOAD_SECONDS
        durations = [0]
        while time.monotonic() < deadline and max(durations) < STALL_SECONDS:
            for index in (1, 2):
                os.chmod(select_path(index), random.choice((0o755, 0o775)))
            path = select_path(f"1/d/{random.randrange(MOUNT_COUNT)}")
            for _ in range(2):
                start_time = time.monotonic()
                write_file(path, os.urandom(5000), "r+b")
                durations.append(time.monotonic() - start_time)
                time.sleep(random.random() * 0.03)
        return Outcome(
            max(durations) < STALL_SECONDS,
            f"expected no stall; the slowest of {len(durations) - 1} took {max(durations):.2f} s",
        )


run_reproducer(run_case)
