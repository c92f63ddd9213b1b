"""After another mount's chown, root's changes of the file fail with ESTALE until it calls stat.

Trigger: no fault and no race. The daemon of mount 1 has its own PID namespace, as in a container.
It has looked up a file, whose owner mount 0 then changes. Root repeats one call on mount 1.
Expected: the first call succeeds.
With --control, the daemon is in the caller's PID namespace.
"""

import os

from support.cluster import start_cluster
from support.files import create_object, get_outcome
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

ATTEMPT_COUNT = 10
CALLS = {
    "chmod": lambda path: os.chmod(path, 0o640),
    "chown": lambda path: os.chown(path, 0, 0),
    "utime": lambda path: os.utime(path, (1, 1)),
    "unlink": os.unlink,
}


def count_failures(function, path):
    for attempt_index in range(ATTEMPT_COUNT):
        if (outcome := get_outcome(function, path)) == "ok":
            return attempt_index
        assert outcome == "ESTALE", outcome
    return ATTEMPT_COUNT


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=2ms", "-o", "busy_poll=0") as cluster:
        if not IS_CONTROL:
            cluster.command_lines["mount-1"][:0] = ["unshare", "--pid", "--kill-child"]
            cluster.restart_node("mount-1")
        create_object(cluster.get_path(0, "sticky"), USER_ID, 0o1777)
        failure_counts = {}
        for name, function in CALLS.items():
            paths = [cluster.get_path(index, f"sticky/{name}") for index in range(2)]
            create_object(paths[0], USER_ID, 0o644, b"data")
            os.stat(paths[1])
            os.chown(paths[0], OTHER_USER_ID, OTHER_USER_ID)
            failure_counts[name] = count_failures(function, paths[1])
        return dict.fromkeys(CALLS, 0), failure_counts


run_reproducer(run_case)
