"""On a restricted mount, a call in a directory gives EACCES although every state permits it.

Trigger: no fault. A user calls `stat` on absent names, `mkdir` and `rmdir` in its directory
public/N, on a mount with that user's credential. Another mount exchanges that directory once with
one of the same owner and mode in a directory with mode 0700.
Expected: no call gives EACCES.
With --control, that directory has mode 0755.
"""

import collections
import itertools
import os
import time

from support.cluster import start_cluster
from support.files import LIBC, get_outcome
from support.mounts import start_mount
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

ROUND_COUNT = 16
AT_FDCWD = -100
RENAME_EXCHANGE = 2
CALLS = {"stat": os.stat, "mkdir": os.mkdir, "rmdir": os.rmdir, "unlink": os.unlink}


def list_denials(call_name, path, stop_path):
    denials = []
    for index in itertools.count():
        if os.path.exists(stop_path):
            return denials
        if get_outcome(CALLS[call_name], f"{path}/{call_name}-{index}") == "EACCES":
            denials.append(call_name)
        time.sleep(0.002)


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=20ms", "-o", "busy_poll=0") as cluster:
        os.mkdir(cluster.get_path(0, "public"))
        os.mkdir(cluster.get_path(0, "private"), 0o755 if IS_CONTROL else 0o700)
        mount_path = start_mount(cluster, "workstation")
        user = cluster.start_user_process(USER_ID)
        denials = collections.Counter()
        for index, call_name in enumerate(list(CALLS) * ROUND_COUNT):
            paths = [cluster.get_path(0, f"{name}/{index}") for name in ("public", "private")]
            for path in paths:
                os.mkdir(path)
                os.chown(path, USER_ID, USER_ID)
            stop_path = cluster.work_directory / f"stop-{index}"
            user.start_call(list_denials, call_name, f"{mount_path}/public/{index}", stop_path)
            time.sleep(0.4)
            source, target = map(os.fsencode, paths)
            assert LIBC.renameat2(AT_FDCWD, source, AT_FDCWD, target, RENAME_EXCHANGE) == 0
            time.sleep(0.2)
            stop_path.touch()
            denials.update(user.get_result())
        return {}, dict(denials)


run_reproducer(run_case)
