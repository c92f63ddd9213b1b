"""Overwrites in place fill a server's disk, which never becomes writable again.

Trigger: no fault, and no other data on the disk. Files of 4 MiB take 95% of the capacity, and one
process overwrites random ranges of them. It is a race against the garbage collector. With --control
the files take 30%.

Expected: all files can then be deleted, and a small one is saved within 30 s.
"""

import os
import random
import shutil
import time

from support.cluster import start_cluster
from support.disks import attach_disk
from support.files import KIB, MIB, write_random_file
from support.runner import IS_CONTROL, run_reproducer

FILE_BYTES = 4 * MIB
WRITE_BYTES = 16 * KIB
USED_FRACTION = 0.3 if IS_CONTROL else 0.95
LOAD_SECONDS = 150


def overwrite_files(paths):
    descriptors = [os.open(path, os.O_WRONLY) for path in paths]
    deadline = time.monotonic() + LOAD_SECONDS
    while time.monotonic() < deadline:
        for _ in range(300):
            offset = random.randrange(0, FILE_BYTES, WRITE_BYTES)
            os.pwrite(random.choice(descriptors), os.urandom(WRITE_BYTES), offset)
        os.fsync(descriptors[0])


def run_case():
    options = ["--servers=1", "--shards=1", "--mounts=1", "--edges=0", "--rtt=1ms", "--bandwidth=0"]
    with start_cluster(*options, "-o", "disk_cache=0,busy_poll=0") as cluster:
        cluster.stop_node("mount-0")
        shutil.rmtree(cluster.get_data_path("mount-0"))
        attach_disk(cluster, "server-0", 400 * MIB)
        cluster.start_node("mount-0")
        path = cluster.get_path(0)
        file_count = int(shutil.disk_usage(path).total * USED_FRACTION) // FILE_BYTES
        paths = [f"{path}/file-{index}" for index in range(file_count)]
        for file_path in paths:
            write_random_file(file_path, FILE_BYTES)
        writer_id, full_seconds = cluster.start_caller(overwrite_files, paths), 0
        while full_seconds < 20 and cluster.wait_for_caller(writer_id, 1) is None:
            free_mib = shutil.disk_usage(cluster.get_data_path("server-0")).free // MIB
            full_seconds = 0 if free_mib else full_seconds + 1
            print(f"{free_mib=}")
        script = f"rm -f {path}/file-*; until echo x > {path}/new; do sleep 1; done"
        script = f"({script}) 2>/dev/null; echo saved"
        result = cluster.run_shell(script, 30)
        if result != "saved":
            cluster.restart_node("server-0")
            print("after a restart of the server:", cluster.run_shell(script, 20))
            print(cluster.read_log("server-0").splitlines()[-1])
        return "saved", result


run_reproducer(run_case)
