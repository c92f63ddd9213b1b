"""A mkdir of an existing name gives ESTALE instead of EEXIST to a member of the directory's group.

Trigger: no fault and no race. The daemon of mount 1 has its own PID namespace, as in a container.
Mount 0 runs chmod 770 on a directory and creates a subdirectory. A user who has access through a
supplementary group then makes the same mkdir on mount 1.
Expected: EEXIST.
With --control, the daemon is in the caller's PID namespace.
"""

import os

from support.cluster import start_cluster
from support.files import create_object
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

ROUND_COUNT = 3


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=2ms", "-o", "busy_poll=0") as cluster:
        if not IS_CONTROL:
            cluster.command_lines["mount-1"][:0] = ["unshare", "--pid", "--kill-child"]
            cluster.restart_node("mount-1")
        member = cluster.start_user_process(OTHER_USER_ID, [USER_ID])
        results = []
        for round_index in range(ROUND_COUNT):
            paths = [cluster.get_path(index, round_index) for index in range(2)]
            create_object(paths[0], USER_ID, 0o750)
            os.stat(paths[1])
            os.chmod(paths[0], 0o770)
            os.mkdir(f"{paths[0]}/output")
            results.append(member.run_call(os.mkdir, f"{paths[1]}/output"))
        return ["EEXIST"] * ROUND_COUNT, results


run_reproducer(run_case)
