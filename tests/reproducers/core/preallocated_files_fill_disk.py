"""Replacing preallocated files fills a server's disk, and all saves and deletions then hang.

Trigger: no fault, and no other data on the disk. Files of 4 MiB take 95% of the capacity. Each
round deletes two thirds of them, creates them again with posix_fallocate, and then writes them in
parallel. It is a race against the garbage collector. With --control nothing is preallocated. With
--overwrite the files are overwritten in place, without a deletion or fallocate.

Expected: every round ends, and the deletion of all files is then committed within 20 s.
"""

import errno
import os
import random
import shutil
import sys
import time

from support.cluster import start_cluster
from support.disks import attach_disk
from support.files import BLOCK_BYTES, MIB
from support.processes import EPOCHFS
from support.runner import IS_CONTROL, run_reproducer

IS_OVERWRITE = "--overwrite" in sys.argv
FILE_BYTES = 4 * MIB
USED_FRACTION = float(os.environ.get("USED_FRACTION", 0.95))
SERVER_COUNT = int(os.environ.get("SERVER_COUNT", 1))
SHARD_COUNT = int(os.environ.get("SHARD_COUNT", 1))
DISK_BYTES = int(os.environ.get("DISK_MIB", 400)) * MIB
LOAD_SECONDS = 90
ROUND_TIMEOUT_SECONDS = 60


def write_files(paths):
    try:
        descriptors = [os.open(path, os.O_CREAT | os.O_WRONLY) for path in paths]
        for descriptor in [] if IS_CONTROL or IS_OVERWRITE else descriptors:
            os.posix_fallocate(descriptor, 0, FILE_BYTES)
            os.fsync(descriptor)
        for offset in range(0, FILE_BYTES, BLOCK_BYTES):
            for descriptor in descriptors:
                os.pwrite(descriptor, os.urandom(BLOCK_BYTES), offset)
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise


def run_rounds(cluster):
    """Returns False if a round exceeds ROUND_TIMEOUT_SECONDS."""
    generator = random.Random(1)
    file_count = int(shutil.disk_usage(cluster.get_path(0)).total * USED_FRACTION) // FILE_BYTES
    paths = all_paths = [cluster.get_mount_path(0) / f"file-{index}" for index in range(file_count)]
    deadline = time.monotonic() + LOAD_SECONDS
    while time.monotonic() < deadline:
        writer_id = cluster.start_caller(write_files, paths)
        exit_code = cluster.wait_for_caller(writer_id, ROUND_TIMEOUT_SECONDS)
        print(f"free_mib={shutil.disk_usage(cluster.get_data_path('server-0')).free // MIB}")
        if exit_code is None:
            return False
        if exit_code != 0:
            raise RuntimeError(f"the writer failed with {exit_code=}")
        paths = generator.sample(all_paths, file_count * 2 // 3)
        script = f"rm -f {' '.join(map(str, paths))}"
        if not IS_OVERWRITE and cluster.run_shell(script, ROUND_TIMEOUT_SECONDS):
            return False
    return True


def run_case():
    options = [f"--servers={SERVER_COUNT}", f"--shards={SHARD_COUNT}", "--mounts=1", "--edges=0"]
    options += ["--rtt=1ms", f"--bandwidth={os.environ.get('BANDWIDTH', '1Gbit')}"]
    with start_cluster(*options, "-o", "disk_cache=0,busy_poll=0") as cluster:
        cluster.stop_node("mount-0")
        shutil.rmtree(cluster.get_data_path("mount-0"))
        for name in cluster.list_nodes("server"):
            attach_disk(cluster, name, DISK_BYTES)
        cluster.start_node("mount-0")
        is_finished = run_rounds(cluster)
        path = cluster.get_path(0)
        script = f"rm -f {path}/file-* && {EPOCHFS} flush {path} >/dev/null && echo committed"
        deletion = cluster.run_shell(script, 20)
        if deletion != "committed":
            for name in cluster.list_nodes("server"):
                cluster.restart_node(name)
            print("after a restart of the servers:", cluster.run_shell(script, 20))
            print(cluster.read_log("server-0").splitlines()[-1])
        return "is_finished=True deletion=committed", f"{is_finished=} deletion={deletion}"


run_reproducer(run_case)
