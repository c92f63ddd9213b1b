"""Overwrites of 8,000-byte files fill a server's disk at 75% usage, and all saves hang for good.

Trigger: no fault. Two mounts overwrite random files in place. Their blocks are just too small for
blob files, so the garbage stays in the store's tables.
Expected: the overwrites, a deletion and a flush succeed.
Control: the files have 9,000 bytes.
"""

import os
import random
import time

from support.cluster import start_cluster
from support.disks import attach_disk
from support.processes import EPOCHFS, run_command
from support.runner import IS_CONTROL, run_reproducer

DISK_BYTES = int(os.environ.get("DISK_MIB", 400)) << 20
SHARD_COUNT = int(os.environ.get("SHARD_COUNT", 1))
FILE_BYTES = 9000 if IS_CONTROL else 8000
USAGE_RATIO = 0.75
LOAD_SECONDS = 50


def overwrite_files(path, file_count, deadline):
    os.mkdir(path)
    for index in range(file_count):
        with open(f"{path}/{index}", "wb") as file:
            file.write(os.urandom(FILE_BYTES))
    while time.monotonic() < deadline:
        descriptor = os.open(f"{path}/{random.randrange(file_count)}", os.O_WRONLY)
        os.write(descriptor, os.urandom(FILE_BYTES))
        os.close(descriptor)


def run_case():
    with start_cluster(
        *("--servers=1", f"--shards={SHARD_COUNT}", "--edges=0", "--rtt=1ms"),
        *("-o", "close=async,busy_poll=0,disk_cache=0"),
    ) as cluster:
        for name in cluster.list_nodes("mount"):
            cluster.stop_node(name)
        attach_disk(cluster, "server-0", DISK_BYTES)
        for name in cluster.list_nodes("mount"):
            cluster.start_node(name)
        disk_path = cluster.get_data_path("server-0")
        space = os.statvfs(cluster.get_path(0))
        file_count = int(space.f_blocks * space.f_frsize * USAGE_RATIO / (FILE_BYTES + 300) / 2)
        free_time = time.monotonic()
        deadline = free_time + LOAD_SECONDS
        for index in range(2):
            path = cluster.get_path(index, index)
            cluster.start_caller(overwrite_files, path, file_count, deadline)
        while time.monotonic() < min(deadline + 1, free_time + 8):
            if os.statvfs(disk_path).f_bavail > 256:
                free_time = time.monotonic()
            time.sleep(0.1)
        mount_path = cluster.get_path(0)
        output = cluster.run_shell(
            f"rm {mount_path}/0/0 && {EPOCHFS} flush {mount_path} >/dev/null && echo flushed", 20
        )
        listing = run_command("ls", "-lR", disk_path, check=False)  # Compactions delete tables.
        print(listing.stdout, cluster.read_log("server-0")[-500:])
        return "flushed", output


run_reproducer(run_case)
