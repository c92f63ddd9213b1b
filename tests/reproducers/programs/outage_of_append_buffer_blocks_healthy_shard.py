"""The outage of one shard blocks the stat of a file on a healthy shard.

Trigger: a mount appends to a log on shard 1, with a buffer that maps an uncached file of shard 3.
Shard 3 loses its majority during the write. Another mount then calls stat on the log.
Expected: the stat returns within 12 s, because it does not need shard 3.
Control: the same outage without the append.
"""

import mmap
import os
import signal
import time

from support.cluster import start_cluster
from support.files import MIB, write_file, write_random_file
from support.runner import IS_CONTROL, run_reproducer


def append_mapping(source_path, log_path):
    mapping = mmap.mmap(os.open(source_path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    mapping.read(2 * MIB)
    descriptor = os.open(log_path, os.O_WRONLY | os.O_APPEND)
    os.kill(os.getpid(), signal.SIGSTOP)
    os.write(descriptor, mapping)


def call_stat(path):
    os.stat(path)


def run_case():
    with start_cluster(
        "--servers=5",
        "--replicas=3",
        "--shards=5",
        "--mounts=4",
        "--bandwidth=100Mbit",
    ) as cluster:
        mounts_by_shard = {
            cluster.get_status(index)["session"]["session_id"] >> 48: index for index in range(4)
        }
        observer, writer, _, creator = (mounts_by_shard[shard_id] for shard_id in range(4))
        os.mkdir(cluster.get_path(creator, "inputs"))
        write_random_file(cluster.get_path(creator, "inputs/data"), 80 * MIB)
        cluster.stop_node(f"mount-{creator}")
        os.mkdir(cluster.get_path(writer, "work"))
        write_file(cluster.get_path(writer, "work/log"), b"")
        cluster.kill_node("server-0")
        time.sleep(3)
        caller_id = cluster.start_caller(
            append_mapping,
            cluster.get_path(writer, "inputs/data"),
            cluster.get_path(writer, "work/log"),
        )
        os.waitpid(caller_id, os.WUNTRACED)
        if not IS_CONTROL:
            os.kill(caller_id, signal.SIGCONT)
        time.sleep(0.5)
        cluster.kill_node("server-3")
        time.sleep(2)
        stat_id = cluster.start_caller(call_stat, cluster.get_path(observer, "work/log"))
        exit_code = cluster.wait_for_caller(stat_id, 12)
        return 0, "a blocked stat" if exit_code is None else exit_code


run_reproducer(run_case)
