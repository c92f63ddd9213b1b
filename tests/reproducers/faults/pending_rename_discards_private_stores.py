"""A cut of an office with edges discards the stores to a mapping that no other mount uses.

Trigger: a private file has a dirty mapped page. In the cut, its mount renames an ancestor of the
file within a directory that a second mount also changes. The cut outlasts the session.
Expected: the edges save the store. After the cut all calls succeed, and the file has the new data.
Control: there is no rename.
"""

import glob
import mmap
import os

from support.cluster import start_cluster
from support.files import get_outcome, read_file, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

mappings = []


def map_file(path):
    mappings.append(mmap.mmap(os.open(path, os.O_RDWR), 0))


def store_data():
    mappings[0][:] = b"new"


def save_mapping():
    mappings[0].flush()


def run_case():
    options = ["--servers=1", "--shards=1", "--edges=3", "--rtt=2ms", "--lease=15s"]
    with start_cluster(*options, "-o", "busy_poll=0") as cluster:
        top, remote_top = cluster.get_path(0, "top"), cluster.get_path(1, "top")
        os.mkdir(remote_top)
        os.makedirs(f"{top}/first/private")
        write_file(f"{top}/first/private/file", b"old")
        mapper, renamer = (cluster.start_user_process(0) for _ in range(2))
        mapper.run_call(map_file, f"{top}/first/private/file")
        os.mkdir(f"{remote_top}/remote")
        os.mkdir(f"{top}/local")
        # These calls acquire the leases that the rename in the cut needs.
        os.rename(f"{top}/first", f"{top}/second")
        os.rename(f"{top}/second", f"{top}/first")
        assert os.path.exists(f"{top}/first") and not os.path.exists(f"{top}/second")
        mapper.run_call(store_data)
        cluster.partition_nodes("site-0")
        if not IS_CONTROL:
            renamer.start_call(os.rename, f"{top}/first", f"{top}/second")
        require_within(lambda: " expired at" in cluster.read_log("server-0"), 90, "the expiry")
        cluster.heal_partitions()
        results = ["OK" if IS_CONTROL else renamer.get_result(), mapper.run_call(save_mapping)]
        results.append(get_outcome(os.mkdir, f"{top}/later").upper())
        results += map(read_file, glob.glob(f"{remote_top}/*/private/file"))
        return ["OK", "OK", "OK", b"new"], results


run_reproducer(run_case)
