"""A server that is short of space deletes `damaged/`, which holds the only intact copy of a block.

Trigger: the file system is 85% full. The store of server 2 does not open, and moves to `damaged/`.
One block of file data has unknown damage on both other servers. With --control it is intact there.

Expected: the block stays in some file. With --control the server frees the space, and the shard
becomes healthy.
"""

import os
import time

from support.cluster import start_cluster
from support.disks import attach_disk
from support.files import MIB, write_random_file
from support.processes import wait_until
from support.runner import IS_CONTROL, run_reproducer


def find_sample(directory, sample):
    for path in directory.rglob("*.blob"):
        if (offset := path.read_bytes().find(sample)) >= 0:
            return path, offset
    return None


def check_kept_block():
    options = ["--servers=3", "--shards=1", "--mounts=1", "--edges=0", "--rtt=1ms"]
    with start_cluster(*options, "-o", "disk_cache=0") as cluster:
        server_names = cluster.list_nodes("server")
        for name in server_names:
            attach_disk(cluster, name, 600 * MIB)
        data = os.urandom(MIB)
        (cluster.get_mount_path(0) / "saved").write_bytes(data)
        write_random_file(cluster.get_mount_path(0) / "archive", 255 * MIB)
        cluster.flush_mount(0)
        for name in ["mount-0", *server_names]:
            cluster.stop_node(name)

        sample, shard_path = data[100:132], cluster.get_data_path("server-2") / "shard-0"
        (shard_path / "current/store/CURRENT").unlink()
        for name in [] if IS_CONTROL else server_names[:2]:
            path, offset = find_sample(cluster.get_data_path(name), sample)
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes([sample[0] ^ 1]), offset)
        for name in server_names:
            cluster.start_node(name)
        if IS_CONTROL:
            is_freed = wait_until(lambda: cluster.is_healthy() and not is_retired(shard_path), 60)
            return "is_freed=True", f"is_freed={is_freed}"
        time.sleep(20)
        cluster.kill_node("server-2")
        return "is_kept=True", f"is_kept={find_sample(shard_path, sample) is not None}"


def is_retired(shard_path):
    return (shard_path / "damaged").exists()


run_reproducer(check_kept_block)
