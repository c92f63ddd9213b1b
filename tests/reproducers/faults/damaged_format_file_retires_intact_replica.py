"""One flipped bit in `FORMAT` retires a replica's intact log and store, and stops its shard.

Trigger: a bit of `shard-0/current/FORMAT` is flipped while the only server is stopped. Its log
still begins at the first entry. With --control the bit is in the store's MANIFEST.

Expected: the replica keeps its log, as docs/damage.md says, and a new mount reads the saved file.
"""

import os

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

PATTERN = "current/store/MANIFEST-*" if IS_CONTROL else "current/FORMAT"
DAMAGE_OFFSET = 20
REFUSAL_MESSAGE = "the shard does not start"


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        value = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([value ^ 1]), offset)


def check_saved_file():
    with start_cluster("--servers=1", "--shards=1", "--edges=0", "--mounts=1") as cluster:
        write_file(cluster.get_path(0, "file"), b"saved data")
        cluster.stop_node("mount-0")
        cluster.stop_node("server-0")
        replica_path = cluster.get_data_path("server-0") / "shard-0"
        flip_bit(max(replica_path.glob(PATTERN)), DAMAGE_OFFSET)
        log_length = len(cluster.read_log("server-0"))
        cluster.start_node("server-0")

        def has_logged(message):
            return message in cluster.read_log("server-0")[log_length:]

        require_within(lambda: has_logged("leading term") or has_logged(REFUSAL_MESSAGE))
        print("retired:", *(path.name for path in replica_path.glob("damaged/*")))
        if has_logged(REFUSAL_MESSAGE):
            return "saved data", REFUSAL_MESSAGE
        cluster.start_node("mount-0")
        return "saved data", read_file(cluster.get_path(0, "file")).decode()


run_reproducer(check_saved_file)
