"""A cut office blocks `fstat` and `read` of an open file that it has moved, but is not changing.

Trigger: a file is open for reading in one office. Another office moves it into a new directory, and
the reader uses its descriptor again. That office then changes the mode of a new ancestor, creates
a sibling, and is partitioned. No call of the reader has a path.
Expected: the calls return at once, as on 0.4.0.
With --control, the file is renamed within its directory.
"""

import os
import time

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

DESCRIPTOR = 100
LEASE_SECONDS = 5


def open_file(path):
    os.dup2(os.open(path, os.O_RDONLY), DESCRIPTOR)


def use_descriptor():
    os.pread(DESCRIPTOR, 10, 0)
    os.fstat(DESCRIPTOR)
    os.listxattr(DESCRIPTOR)


def run_case():
    options = ["--servers=1", "--shards=1", "--sites=2", "--rtt=10ms", f"--lease={LEASE_SECONDS}s"]
    with start_cluster(*options, "-o", "busy_poll=0") as cluster:
        os.mkdir(cluster.get_path(0, "logs"))
        write_file(cluster.get_path(0, "logs/file"), b"abc")
        reader = cluster.start_user_process(USER_ID)
        assert reader.run_call(open_file, cluster.get_path(0, "logs/file")) == "OK"
        assert reader.run_call(use_descriptor) == "OK"
        os.makedirs(cluster.get_path(1, "archive/year/month"))
        new_name = "logs/old" if IS_CONTROL else "archive/year/month/file"
        os.rename(cluster.get_path(1, "logs/file"), cluster.get_path(1, new_name))
        cluster.flush_mount(1)
        time.sleep(0.5)
        assert reader.run_call(use_descriptor) == "OK"
        os.chmod(cluster.get_path(1, "archive/year"), 0o775)
        write_file(cluster.get_path(1, "archive/year/month/sibling"), b"1")
        cluster.partition_nodes("site-1")
        reader.start_call(use_descriptor)
        has_returned = reader.connection.poll(3 * LEASE_SECONDS)
        cluster.heal_partitions()
        assert reader.get_result() == "OK"
        return "returns", "returns" if has_returned else "waits until the partition ends"


run_reproducer(run_case)
