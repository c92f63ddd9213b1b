"""An edge whose log was once corrupted never moves a later retired log back.

Trigger: each edge in turn finds a flipped bit in its log, and recovers. Later a mount saves a file
and dies with its edges. At their next start, one block of each log gives EIO until the edge has
moved that log to `damaged/`. With --control no bit is flipped.

Expected: after the errors have ended, another mount reads the saved file without an operator.
"""

import os
import signal

from support.cluster import start_cluster
from support.disks import move_node_to_own_disk
from support.files import KIB, read_file, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer
from support.sectors import DISK_BYTES, UnreadableBlock

LOG_PATTERN = "epochs/current/log/*.segment"
SEGMENT_SALT_OFFSET = 16
TIMEOUT_SECONDS = 20


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        value = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([value ^ 1]), offset)


def wait_for_retirements(cluster, name, retirement_count):
    require_within(lambda: cluster.read_log(name).count("storage is damaged") >= retirement_count)


def check_saved_file():
    with start_cluster("--servers=1", "--shards=1", "--lease=3s") as cluster:
        names = cluster.list_nodes("edge")
        cluster.stop_node("mount-0")
        for name in names:
            if not IS_CONTROL:
                cluster.kill_node(name)
                (path,) = cluster.get_data_path(name).glob(LOG_PATTERN)
                flip_bit(path, SEGMENT_SALT_OFFSET)
                cluster.start_node(name)
                wait_for_retirements(cluster, name, 1)
            move_node_to_own_disk(cluster, name, str(DISK_BYTES))
        cluster.wait_until_healthy()
        cluster.start_node("mount-0")
        os.mkdir(cluster.get_path(0, "build"))
        cluster.flush_mount(0)
        data = os.urandom(64 * KIB)
        write_file(cluster.get_path(0, "build/file"), data)
        cluster.stop_node("mount-0", signal.SIGKILL)

        blocks = []
        for name in names:
            cluster.kill_node(name)
        for name in names:
            (path,) = cluster.get_data_path(name).glob(LOG_PATTERN)
            blocks.append(UnreadableBlock(cluster, name, path, 0))
            cluster.start_node(name)
        for name, block in zip(names, blocks):
            wait_for_retirements(cluster, name, 1 if IS_CONTROL else 2)
            block.end_errors()

        reader_id = cluster.start_caller(
            lambda: int(read_file(cluster.get_path(1, "build/file")) != data)
        )
        exit_code = cluster.wait_for_caller(reader_id, TIMEOUT_SECONDS)
        link_path = cluster.get_data_path(names[0]) / "epochs/current/retired-log"
        print("retired-log:", link_path.is_symlink() and link_path.readlink())
        print(*cluster.read_log("server-0").splitlines()[-3:], sep="\n")
        outcomes = {0: "saved data", None: f"no result after {TIMEOUT_SECONDS} s"}
        return "saved data", outcomes.get(exit_code, "other data or an error")


run_reproducer(check_saved_file)
