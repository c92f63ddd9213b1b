"""On a restricted mount, a denied mkdir of an existing directory makes getcwd fail in it.

Trigger: no fault. One process works in public/work/sub, and another repeats `mkdir sub` in
public/work. Another mount closes public, changes the mode of public/work, and reopens public.
Expected: getcwd succeeds afterwards, because no directory has moved.
With --move, work has a bind mount beside sub, and moves into a closed directory and back.
With --control, work stays reachable.
"""

import collections
import os
import sys
import time

from support.cluster import start_cluster
from support.files import LIBC, get_outcome
from support.mounts import start_mount
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

IS_MOVE = "--move" in sys.argv
ROUND_COUNT = 12 if IS_MOVE else 100
CLOSED_MODE = 0o755 if IS_CONTROL else 0o700
MS_BIND = 4096


def repeat_mkdir(path, stop_path):
    os.chdir(os.path.dirname(path))
    while not os.path.exists(stop_path):
        get_outcome(os.mkdir, "sub")


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=4ms", "-o", "busy_poll=0") as cluster:
        mount_path = start_mount(cluster, "workstation")
        caller, observer = (cluster.start_user_process(USER_ID) for _ in range(2))
        outcomes = collections.Counter()
        for index in range(ROUND_COUNT):
            public_path = cluster.get_path(0, f"public-{index}")
            os.makedirs(f"{public_path}/work/sub")
            os.chown(f"{public_path}/work", USER_ID, USER_ID)
            path = f"{mount_path}/public-{index}/work/sub"
            assert observer.run_call(os.chdir, path) == "OK"
            work_paths = [f"{public_path}/work", f"{public_path}/private/work"]
            if IS_MOVE:
                os.mkdir(f"{public_path}/private", CLOSED_MODE)
                os.mkdir(f"{public_path}/work/point")
                point_path = os.fsencode(f"{os.path.dirname(path)}/point")
                assert LIBC.mount(b"/usr/bin", point_path, None, MS_BIND, None) == 0
            stop_path = cluster.work_directory / f"stop-{index}"
            caller.start_call(repeat_mkdir, path, stop_path)
            time.sleep(0.1)
            if IS_MOVE:
                os.rename(*work_paths)
            else:
                os.chmod(public_path, CLOSED_MODE)
                os.chmod(f"{public_path}/work", 0o750)
            time.sleep(0.08)
            stop_path.touch()
            assert caller.get_result() == "OK"
            if IS_MOVE:
                os.rename(*reversed(work_paths))
            os.chmod(public_path, 0o755)
            if observer.run_call(get_outcome, os.getcwd) != "ok":
                time.sleep(1)
            outcomes[observer.run_call(get_outcome, os.getcwd)] += 1
        return {"ok": ROUND_COUNT}, dict(outcomes)


run_reproducer(run_case)
