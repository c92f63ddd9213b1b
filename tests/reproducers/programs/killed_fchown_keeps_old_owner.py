"""After a killed `fchown` has taken effect, the former owner can still `chmod` and read the file.

Trigger: root's fchown of a read-only descriptor waits for its save during a cut, and is killed.
Expected: once the other mount shows root as the owner, the former owner's chmod gives EPERM.
Control: the caller is not killed.
"""

import os
import signal
import time

from support.cluster import start_cluster
from support.files import get_outcome, read_file, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

USER_ID = 1000


def change_owner(path):
    os.fchown(os.open(path, os.O_RDONLY), 0, 0)


def call_as_user(function, *arguments):
    os.setgroups([])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    outcome = get_outcome(function, *arguments)
    print(f"user {USER_ID}: {function.__name__}: {outcome}")
    return int(outcome == "ok")


def run_case():
    with start_cluster(
        "--servers=1", "--sites=2", "--edges=0", "--rtt=2ms", "-o", "busy_poll=0"
    ) as cluster:
        path, remote_path = (cluster.get_path(index, "parent/file") for index in (0, 1))
        os.mkdir(os.path.dirname(path))
        write_file(path, b"data")
        os.chmod(path, 0o600)
        os.chown(path, USER_ID, USER_ID)
        cluster.flush_mount(0)
        cluster.partition_nodes("site-0")
        caller_id = cluster.start_caller(change_owner, path)
        require_within(lambda: cluster.get_status(0)["blocked_operation_count"], 30, "the call")
        if not IS_CONTROL:
            os.kill(caller_id, signal.SIGKILL)
            assert cluster.wait_for_caller(caller_id, 30) == -signal.SIGKILL
        cluster.heal_partitions()
        if IS_CONTROL:
            assert cluster.wait_for_caller(caller_id, 60) == 0
        cluster.flush_mount(0)
        time.sleep(1)
        cluster.wait_for_caller(cluster.start_caller(call_as_user, os.chmod, path, 0o4777), 30)
        cluster.wait_for_caller(cluster.start_caller(call_as_user, read_file, remote_path), 30)
        status = os.stat(remote_path)
        assert cluster.count_sessions(0) == 1
        return (0, oct(0o100600)), (status.st_uid, oct(status.st_mode))


run_reproducer(run_case)
