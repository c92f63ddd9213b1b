"""Small appends of a restricted mount use up a reservation long before its range is written.

Trigger: no fault. Root preallocates 256 KiB for a log of mode 0622. A user of a restricted mount
appends 256 records of 1 KiB, each of which is committed. Another mount fills the file system after
33 records. With --control the log has mode 0666.

Expected: every append lies in the preallocated range, and succeeds.
"""

import os

from support.cluster import start_cluster
from support.files import FALLOC_FL_KEEP_SIZE, KIB, allocate_range
from support.mounts import start_mount
from support.runner import IS_CONTROL, run_reproducer
from support.space import fill_file_system
from support.user_process import USER_ID

RECORD_COUNT = 256


def run_case():
    options = ["--servers=1", "--shards=1", "--edges=0", "--rtt=2ms", "--capacity=16MiB"]
    with start_cluster(*options) as cluster:
        with open(cluster.get_path(0, "log"), "wb") as file:
            os.fchmod(file.fileno(), 0o666 if IS_CONTROL else 0o622)
            allocate_range(file.fileno(), FALLOC_FL_KEEP_SIZE, 0, RECORD_COUNT * KIB)
        path = f"{start_mount(cluster, 'workstation')}/log"
        user = cluster.start_user_process(USER_ID)
        descriptor = user.run_call(os.open, path, os.O_WRONLY | os.O_APPEND)
        for record_index in range(RECORD_COUNT):
            if (result := user.run_call(os.write, descriptor, b"x" * KIB)) != KIB:
                return "ok", f"{result} at record_index={record_index}"
            user.run_call(os.fsync, descriptor)
            if record_index == 32:
                fill_file_system(cluster)
        return "ok", "ok"


run_reproducer(run_case)
