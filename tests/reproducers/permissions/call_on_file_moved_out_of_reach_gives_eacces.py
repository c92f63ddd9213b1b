"""On a restricted mount, a call gives EACCES for a path on which every state permits it.

Trigger: no fault. A user calls open, getxattr and utime on its file public/N in loops, on a mount
with that user's credential. Another mount exchanges the file once with one of the same owner and
mode in a directory with mode 0700.
Expected: each call succeeds.
With --control, that directory has mode 0755.
"""

import collections
import os
import time

from support.cluster import start_cluster
from support.files import LIBC, create_object, get_outcome
from support.mounts import start_mount
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

ROUND_COUNT = 15
AT_FDCWD = -100
RENAME_EXCHANGE = 2
CALLS = {
    "open": lambda path: os.close(os.open(path, os.O_RDONLY)),
    "getxattr": lambda path: os.getxattr(path, "user.note"),
    "utime": os.utime,
}


def list_errors(call_name, path, stop_path):
    errors = []
    while not os.path.exists(stop_path):
        if (outcome := get_outcome(CALLS[call_name], path)) != "ok":
            errors.append(f"{call_name}: {outcome}")
        time.sleep(0.002)
    return errors


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=20ms", "-o", "busy_poll=0") as cluster:
        os.mkdir(cluster.get_path(0, "public"))
        os.mkdir(cluster.get_path(0, "private"), 0o755 if IS_CONTROL else 0o700)
        mount_path = start_mount(cluster, "workstation")
        users = {name: cluster.start_user_process(USER_ID) for name in CALLS}
        errors = collections.Counter()
        for index in range(ROUND_COUNT):
            paths = [cluster.get_path(0, f"{name}/{index}") for name in ("public", "private")]
            for path in paths:
                create_object(path, USER_ID, 0o644, b"content")
                os.setxattr(path, "user.note", b"value")
            stop_path = cluster.work_directory / f"stop-{index}"
            for name, user in users.items():
                user.start_call(list_errors, name, f"{mount_path}/public/{index}", stop_path)
            time.sleep(0.4)
            source, target = map(os.fsencode, paths)
            assert LIBC.renameat2(AT_FDCWD, source, AT_FDCWD, target, RENAME_EXCHANGE) == 0
            time.sleep(0.2)
            stop_path.touch()
            for user in users.values():
                errors.update(user.get_result())
        return {}, dict(errors)


run_reproducer(run_case)
