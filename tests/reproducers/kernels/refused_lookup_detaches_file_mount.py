"""On Linux 6.1 and 6.12, one user's refused lookup detaches a bind mount on a file.

Trigger: root has bound a file onto project/build on mount 0. Mount 1 changes the times of
project/build, so an unprivileged user's stat of that name on mount 0 waits for a recall.
Meanwhile root runs chmod 700 on project. Mount 1 is paused for 2 s to lengthen the wait.
Expected: the bind mount stays.
With --control, the mode is 711, which admits the user.
"""

import os
import signal
import time

from support.cluster import start_cluster
from support.files import get_outcome, read_file, write_file
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

ROUND_COUNT = 3


def race_chmod_with_lookup(cluster, name):
    project_path = cluster.get_path(0, name)
    os.makedirs(project_path)
    write_file(f"{project_path}/build", b"covered")
    cluster.flush_mount(0)
    run_command("mount", "--bind", "/etc/passwd", f"{project_path}/build")
    user, root = cluster.start_user_process(USER_ID), cluster.start_user_process(0)
    os.listdir(project_path)
    write_file(cluster.get_path(1, f"{name}/new"), b"")
    os.utime(cluster.get_path(1, f"{name}/build"))
    user.run_call(os.access, project_path, os.X_OK)

    cluster.send_signal("mount-1", signal.SIGSTOP)
    user.start_call(get_outcome, os.stat, f"{project_path}/build")
    time.sleep(1)
    root.start_call(os.chmod, project_path, 0o711 if IS_CONTROL else 0o700)
    time.sleep(1)
    cluster.send_signal("mount-1", signal.SIGCONT)
    print(f"stat: {user.get_result()}, chmod: {root.get_result()}")
    return "detached" if read_file(f"{project_path}/build") == b"covered" else "ok"


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--edges=1", "--rtt=1ms") as cluster:
        names = [f"project-{index}" for index in range(ROUND_COUNT)]
        return ["ok"] * ROUND_COUNT, [race_chmod_with_lookup(cluster, name) for name in names]


run_reproducer(run_case)
