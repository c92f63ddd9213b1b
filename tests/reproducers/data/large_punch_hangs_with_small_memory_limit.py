"""The punch of a large hole never returns with memory_limit=64MiB.

Trigger: on a mount with `-o memory_limit=64MiB`, a program opens a file of 16 MiB with O_RDWR,
reads it, and punches all of it. No fault, mapping or other process is needed.
Expected: the punch returns within 15 s.
Control: the mount has the default memory_limit.
"""

import os

from support.cluster import start_cluster
from support.files import (
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    MIB,
    allocate_range,
    write_random_file,
)
from support.processes import read_kernel_stack
from support.runner import IS_CONTROL, run_reproducer

FILE_BYTES = 16 * MIB


def read_and_punch_file(path):
    descriptor = os.open(path, os.O_RDWR)
    os.pread(descriptor, FILE_BYTES, 0)
    allocate_range(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, FILE_BYTES)


def run_case():
    options = [] if IS_CONTROL else ["-o", "memory_limit=64MiB"]
    with start_cluster("--servers=1", "--shards=1", "--mounts=1", "--rtt=4ms", *options) as cluster:
        path = cluster.get_path(0, "file")
        write_random_file(path, FILE_BYTES)
        cluster.flush_mount(0)
        caller_id = cluster.start_caller(read_and_punch_file, path)
        if (exit_code := cluster.wait_for_caller(caller_id, 15)) is None:
            print(read_kernel_stack(caller_id))
            print(cluster.run_mount_command("status", 0).stdout)
        return 0, exit_code


run_reproducer(run_case)
