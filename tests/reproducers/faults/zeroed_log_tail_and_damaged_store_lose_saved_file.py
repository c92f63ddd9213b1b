"""A zeroed last block of one log and a damaged store of another lose a saved file silently.

Trigger: server 2 misses one save, and servers 0 and 1 crash. The last 4 KiB block of the log of
server 0 then reads as zeros, and the MANIFEST of server 1 has a flipped bit. The log of server 1
has the save and stays intact. With --control the log of server 0 has a flipped bit instead.

Expected: another mount reads the saved file.
"""

import os
import signal
import time

from support.cluster import start_cluster
from support.files import KIB, MIB, read_file, write_file
from support.processes import run_epochfs, wait_until
from support.runner import IS_CONTROL, make_outcome, run_reproducer

ATTEMPT_COUNT = 6
BLOCK_BYTES = 4 * KIB
FIRST_SEGMENTS = "data/server-[01]/shard-0/current/log/0000000000000000.segment"


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def zero_from_block(path, offset):
    """Zeroes the block of `offset`, and the next one if the record continues there."""
    start_offset = offset // BLOCK_BYTES * BLOCK_BYTES
    end_offset = len(read_file(path).rstrip(b"\0"))
    print(f"zeroing the last {end_offset - start_offset} bytes of the log")
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes(end_offset - start_offset), start_offset)


def check_saved_file():
    with start_cluster("--servers=3", "--shards=1", "--edges=0", "--lease=3s") as cluster:
        cluster.stop_node("mount-1")
        # A store cannot be rebuilt from a log that no longer begins at its first entry.
        while list(cluster.directory.glob(FIRST_SEGMENTS)):
            write_file(cluster.get_path(0, "padding"), os.urandom(4 * MIB))
        time.sleep(1)
        cluster.kill_node("server-2")
        data = os.urandom(64)
        write_file(cluster.get_path(0, "saved"), data)
        for name in ("server-0", "server-1"):
            cluster.send_signal(name, signal.SIGKILL)
        cluster.stop_node("mount-0", signal.SIGKILL)
        for name in ("server-0", "server-1"):
            cluster.kill_node(name)
        path = max(cluster.get_data_path("server-0").glob("shard-0/current/log/*.segment"))
        (flip_bit if IS_CONTROL else zero_from_block)(path, read_file(path).index(data))
        flip_bit(max(cluster.get_data_path("server-1").glob("*/current/store/MANIFEST-*")), 20)
        for name in cluster.list_nodes("server"):
            cluster.start_node(name)
        expected = "the saved data"
        if not wait_until(cluster.is_healthy, 60, 1):
            return make_outcome(False, expected, "no healthy shard")
        cluster.start_node("mount-1")
        print(run_epochfs("fsck", cluster.get_path(1), check=False).stdout, end="")
        path = cluster.get_path(1, "saved")
        if not os.path.exists(path):
            return make_outcome(False, expected, "ENOENT")
        is_equal = read_file(path) == data
        return make_outcome(is_equal, expected, "the saved data" if is_equal else "other data")


def repeat_check():
    """Server 1 passes its log on if it wins the election."""
    for _ in range(ATTEMPT_COUNT):
        outcome = check_saved_file()
        print(outcome.summary)
        if not outcome.is_correct:
            break
    return outcome


run_reproducer(repeat_check)
