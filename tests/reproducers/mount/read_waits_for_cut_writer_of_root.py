"""A read of an open file waits for a cut office that has only changed the root directory.

Trigger: mounts 0 and 2 of one office have logs/build open. Mount 1 of another office sets the times
of the root directory, and its office is cut off. Mount 0 appends to the file, and mount 2 reads it
through its descriptor.
Expected: the read returns the new data within 10 s.
Control: mount 0 overwrites the file's data instead, which keeps its size.
"""

import os
import time

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 10))


def run_case():
    with start_cluster(
        "--servers=1", "--sites=2", "--mounts=3", "--rtt=2ms", "-o", "busy_poll=0"
    ) as cluster:
        os.mkdir(cluster.get_path(0, "logs"))
        writer = os.open(cluster.get_path(0, "logs/build"), os.O_WRONLY | os.O_CREAT)
        os.write(writer, b"old")
        reader = os.open(cluster.get_path(2, "logs/build"), os.O_RDONLY)
        assert os.read(reader, 100) == b"old"

        time.sleep(2)  # A mount keeps a snapshot of a directory that has just been changed.
        os.stat(cluster.get_path(2))
        os.utime(cluster.get_path(1))
        cluster.partition_nodes("site-1")
        offset = 0 if IS_CONTROL else 3
        os.pwrite(writer, b"new", offset)
        caller_id = cluster.start_caller(lambda: os.pread(reader, 100, offset) != b"new")
        exit_code = cluster.wait_for_caller(caller_id, TIMEOUT_SECONDS)
        cluster.heal_partitions()
        return "the new data", {0: "the new data", None: "a blocked read"}[exit_code]


run_reproducer(run_case)
