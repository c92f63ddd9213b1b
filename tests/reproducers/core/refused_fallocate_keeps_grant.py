"""A mount whose fallocate is being refused keeps its unused grant, so another mount gets ENOSPC.

Trigger: no fault. Four processes on one mount repeat an fallocate that exceeds the capacity of
64 MiB, while another mount writes files of 1 MiB.
Expected: the grant is recalled, and the writer can use at least 80% of the size that df reports.
Control: no process calls fallocate.
"""

import os
import shutil

from support.cluster import start_cluster
from support.files import MIB, allocate_range, get_outcome, write_file
from support.runner import IS_CONTROL, make_outcome, run_reproducer
from support.space import format_usage

CAPACITY_MIB = 64
PROCESS_COUNT = 4


def repeat_allocation(path):
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        get_outcome(allocate_range, descriptor, 0, 0, 2 * CAPACITY_MIB * MIB)


def run_case():
    with start_cluster("--servers=1", f"--capacity={CAPACITY_MIB}MiB") as cluster:
        for index in range(PROCESS_COUNT):
            write_file(cluster.get_path(1, f"image-{index}"), b"")
        cluster.flush_mount(1)
        for index in range(0 if IS_CONTROL else PROCESS_COUNT):
            cluster.start_caller(repeat_allocation, cluster.get_path(1, f"image-{index}"))
        os.mkdir(directory := cluster.get_path(0, "output"))
        file_count = 0
        while get_outcome(write_file, f"{directory}/{file_count}", bytes(MIB)) == "ok":
            file_count += 1
        cluster.flush_mount(0)
        grant_bytes = cluster.get_status(1)["unused_grant"]["bytes"]
        return make_outcome(
            file_count * MIB >= 0.8 * shutil.disk_usage(directory).total,
            "ENOSPC after at least 80% of the capacity",
            f"ENOSPC after {file_count} MiB, with {format_usage(directory)}, "
            f"and an unused grant of {grant_bytes // MIB} MiB",
        )


run_reproducer(run_case)
