"""A write fails with ENOSPC on a file system that holds no file, just after another mount has
closed a deleted one.

Trigger: no fault. A mount in a distant office reads a file that takes 62% of the capacity, while a
near mount deletes it. After the reader's `close` has returned, the near mount allocates that size.
Expected: the allocation succeeds, as on ext4. With --control, the reader closes before the unlink.
"""

import os

from support.cluster import start_cluster
from support.files import MIB, get_outcome, write_random_file
from support.runner import IS_CONTROL, run_reproducer

FILE_BYTES = 20 * MIB


def run_case():
    options = ["--servers=1", "--shards=1", "--sites=2", "--rtt=2ms,400ms", "--capacity=32MiB"]
    with start_cluster(*options, "-o", "busy_poll=0") as cluster:
        write_random_file(cluster.get_path(0, "old"), FILE_BYTES)
        writer = os.open(cluster.get_path(0, "new"), os.O_CREAT | os.O_WRONLY)
        cluster.flush_mount(0)
        with open(cluster.get_path(1, "old"), "rb", buffering=0) as reader:
            reader.read(1)
            if IS_CONTROL:
                reader.close()
            os.unlink(cluster.get_path(0, "old"))
            cluster.flush_mount(0)
        return "ok", get_outcome(os.posix_fallocate, writer, 0, FILE_BYTES)


run_reproducer(run_case)
