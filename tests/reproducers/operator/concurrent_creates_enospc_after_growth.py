"""After a full file system has gained a server, concurrent creates get ENOSPC although space is
free.

Trigger: 3 equal servers are full, and a fourth is added, so a quarter of the size is free. 32
threads then create 640 small files with names of 202 bytes in 32 old directories. With --control
one thread creates them.

Expected: every create succeeds.
"""

import collections
import concurrent.futures
import itertools
import os
import shutil
import time

from support.cluster import start_cluster
from support.files import KIB, get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.space import format_usage

ADDED_COUNT = 1
FILE_COUNT = 640


def fill_file_system(cluster):
    numbers = itertools.count()
    for size_bytes in (256 * KIB, 8 * KIB, 100):
        outcome = "ok"
        while outcome == "ok":
            path = cluster.get_path(0, f"old-{next(numbers)}")
            outcome = get_outcome(write_file, path, os.urandom(size_bytes))
    cluster.flush_mount(0)


def run_case():
    options = ["--servers=3", "--shards=3", f"--spare-servers={ADDED_COUNT}", "--mounts=1"]
    with start_cluster(*options, "--edges=0", "--rtt=2ms", "-o", "disk_cache=0") as cluster:
        for name in cluster.list_nodes("mount") + cluster.list_nodes("server"):
            cluster.stop_node(name)
            shutil.rmtree(cluster.get_data_path(name))
        for name in cluster.list_nodes("server"):
            words = cluster.command_lines[name]
            words[words.index("--disk-limit") + 1] = "120MiB"
            cluster.start_node(name)
        cluster.wait_until_healthy()
        cluster.start_node("mount-0")
        for index in range(32):
            os.mkdir(cluster.get_path(0, str(index)))
        fill_file_system(cluster)
        cluster.run_admin("add-server", *map(cluster.get_address, cluster.list_nodes("server")[3:]))
        print(cluster.run_admin("status", "--wait", "100s").stdout)
        format_usage(cluster.get_path(0))  # statfs returns a cached value, and refreshes it.
        time.sleep(8)

        def create_file(index):
            return get_outcome(
                write_file, cluster.get_path(0, f"{index % 32}/{index:0200}.o"), b"data"
            )

        with concurrent.futures.ThreadPoolExecutor(1 if IS_CONTROL else 32) as executor:
            outcomes = collections.Counter(executor.map(create_file, range(FILE_COUNT)))
        print(format_usage(cluster.get_path(0)))
        return {"ok": FILE_COUNT}, dict(outcomes)


run_reproducer(run_case)
