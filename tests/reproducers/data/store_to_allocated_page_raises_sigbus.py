"""On a full file system, a mapped access to an allocated page of a sparse file raises SIGBUS.

Trigger: no fault. The first 16 KiB of a file are reserved with fallocate or written, and it is
extended to 1 MiB. Another mount fills the file system. A process then maps the file through an
O_RDWR descriptor, and stores to the first reserved byte, or only loads the first written byte.
Expected: no SIGBUS, because the page is no unreserved hole.
Control: the first 64 KiB are reserved or written.
"""

import collections
import mmap
import os
import resource

from support.cluster import start_cluster
from support.files import BLOCK_BYTES, KIB, MIB
from support.runner import IS_CONTROL, run_reproducer
from support.space import fill_file_system, write_ranges

FILE_COUNT = 2
ALLOCATED_BYTES = BLOCK_BYTES if IS_CONTROL else 16 * KIB


def access_first_byte(paths, access_kind):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    mappings = [mmap.mmap(os.open(path, os.O_RDWR), 0) for path in paths]
    for mapping in mappings:
        if access_kind == "store":
            mapping[0] = 1
        assert mapping[0] == 1


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--rtt=1ms", "--capacity=24MiB", "-o", "busy_poll=0"
    ) as cluster:
        paths = collections.defaultdict(list)
        for access_kind in ("load", "store"):
            for index in range(FILE_COUNT):
                paths[access_kind].append(cluster.get_path(0, f"{access_kind}-{index}"))
                with open(paths[access_kind][-1], "wb") as file:
                    if access_kind == "store":
                        os.posix_fallocate(file.fileno(), 0, ALLOCATED_BYTES)
                    else:
                        file.write(b"\1" * ALLOCATED_BYTES)
                    file.truncate(MIB)
        cluster.flush_mount(0)
        fill_file_system(cluster)
        with open(cluster.get_path(1, "remainder"), "wb") as file:
            write_ranges(file.fileno(), [(offset, KIB) for offset in range(0, MIB, KIB)])
        exit_codes = {
            access_kind: cluster.wait_for_caller(
                cluster.start_caller(access_first_byte, paths[access_kind], access_kind), 60
            )
            for access_kind in paths
        }
        return {"load": 0, "store": 0}, exit_codes


run_reproducer(run_case)
