"""After a killed `fchmod` has taken effect, another user still opens the file and reads later data.

Trigger: a process keeps overwriting a file with mode 644. An fchmod to 600 of a read-only
descriptor waits for its save during a short cut, and is killed.
After the commit, the process writes `secret`.
Expected: user 1000 cannot open the file.
Control: the caller is not killed.
"""

import mmap
import os
import signal
import time

from support.cluster import start_cluster
from support.files import write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

USER_ID = 1000
ROUND_COUNT = 6


def change_mode(path):
    os.fchmod(os.open(path, os.O_RDONLY), 0o600)


def overwrite_record(path, is_private):
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        os.pwrite(descriptor, b"secret" if is_private[0] else b"......", 0)


def read_secret(path):
    os.setgroups([])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    try:
        return b"secret" in os.read(os.open(path, os.O_RDONLY), 1 << 24)
    except PermissionError:
        return False


def run_case():
    with start_cluster(
        "--servers=1", "--sites=2", "--edges=0", "--rtt=2ms", "-o", "busy_poll=0"
    ) as cluster:
        exposed_count = 0
        for index in range(ROUND_COUNT):
            write_file(path := cluster.get_path(0, index), b"")
            is_private = mmap.mmap(-1, 1)
            writer_id = cluster.start_caller(overwrite_record, path, is_private)
            require_within(lambda: os.stat(path).st_size, 30, "the first append")
            cluster.flush_mount(0)
            cluster.partition_nodes("site-0")
            caller_id = cluster.start_caller(change_mode, path)
            time.sleep(0.5)
            if not IS_CONTROL:
                os.kill(caller_id, signal.SIGKILL)
                assert cluster.wait_for_caller(caller_id, 30) == -signal.SIGKILL
            cluster.heal_partitions()
            if IS_CONTROL:
                assert cluster.wait_for_caller(caller_id, 60) == 0
            cluster.flush_mount(0)
            is_private[0] = 1
            time.sleep(0.3)
            is_exposed = cluster.wait_for_caller(cluster.start_caller(read_secret, path), 30)
            local_mode = os.stat(path).st_mode & 0o777
            os.kill(writer_id, signal.SIGKILL)
            remote_mode = os.stat(cluster.get_path(1, index)).st_mode & 0o777
            print(f"{is_exposed=} {local_mode=:o} {remote_mode=:o}")
            exposed_count += is_exposed == 1 and remote_mode == 0o600
        return {"exposed_count": 0}, {"exposed_count": exposed_count}


run_reproducer(run_case)
