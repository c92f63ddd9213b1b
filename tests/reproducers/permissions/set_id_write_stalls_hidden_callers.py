"""A write to a set-user-ID file blocks its directory for 19 s, on a single mount.

Trigger: no fault. The daemon has its own PID namespace, as in a container. A user appends to a
set-user-ID file, which clears that bit, while other processes create directories beside it.
Expected: no call takes 8 s.
With --control, the file has no set-user-ID bit.
"""

import os
import time

from support.cluster import start_cluster
from support.files import create_object, write_file
from support.runner import IS_CONTROL, make_outcome, run_reproducer
from support.user_process import USER_ID

RUN_SECONDS = 4
MAX_CALL_SECONDS = 8


def append_to_program(directory_path):
    time.sleep(0.3)
    os.chmod(f"{directory_path}/program", 0o755 if IS_CONTROL else 0o4755)
    write_file(f"{directory_path}/program", b"x", "ab")


def create_directory(directory_path):
    os.mkdir(f"{directory_path}/{os.getpid()}-{time.monotonic_ns()}")


def measure_longest_call(function, directory_path):
    deadline = time.monotonic() + RUN_SECONDS
    longest_seconds = 0
    while (start_time := time.monotonic()) < deadline:
        function(directory_path)
        longest_seconds = max(longest_seconds, time.monotonic() - start_time)
    return round(longest_seconds, 1)


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--rtt=2ms", "-o", "busy_poll=0"
    ) as cluster:
        cluster.command_lines["mount-0"][:0] = ["unshare", "--pid", "--kill-child"]
        cluster.restart_node("mount-0")
        directory_path = cluster.get_path(0, "output")
        create_object(directory_path, USER_ID, 0o755)
        create_object(f"{directory_path}/program", USER_ID, 0o755, b"x")
        users = []
        for function in (append_to_program, create_directory, create_directory):
            users.append(cluster.start_user_process(USER_ID))
            users[-1].start_call(measure_longest_call, function, directory_path)
        durations = [user.get_result() for user in users]
        return make_outcome(
            max(durations) < MAX_CALL_SECONDS, f"calls below {MAX_CALL_SECONDS} s", durations
        )


run_reproducer(run_case)
