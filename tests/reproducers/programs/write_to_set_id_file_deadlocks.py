"""A write that clears a set-user-ID bit deadlocks its file beside another mount's appends.

Trigger: no fault. On mount 0, user 1000 repeats a chmod to 4666 and a pwrite at the end of a file
through O_RDWR. Another process there reads the end of the file, and mount 1 extends it too.
Expected: each pwrite on mount 0 returns.
Control: the mode is 666.
"""

import mmap
import os
import random
import time

from support.cluster import start_cluster
from support.files import create_object, get_outcome
from support.processes import read_kernel_stack, wait_until
from support.runner import IS_CONTROL, run_reproducer

USER_ID = 1000
FILE_COUNT = 10
RECORD = b"x" * 5000
ROUND_COUNT = 6
ROUND_SECONDS = 5
EXIT_TIMEOUT_SECONDS = 25
END_OFFSET, IS_STOPPING = range(2)


def extend_file(descriptor, _path, state):
    offset = state[END_OFFSET]
    os.pwrite(descriptor, RECORD, offset)
    state[END_OFFSET] = max(state[END_OFFSET], offset + len(RECORD))


def change_mode_and_extend_file(descriptor, path, state):
    os.chmod(path, 0o666 if IS_CONTROL else 0o4666)
    extend_file(descriptor, path, state)


def read_last_record(descriptor, _path, state):
    os.pread(descriptor, 30000, max(0, state[END_OFFSET] - 3000))


def repeat_call(function, path, flags, state):
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    descriptor = os.open(path, flags)
    while not state[IS_STOPPING]:
        get_outcome(function, descriptor, path, state)
        time.sleep(random.random() * 0.01)


def run_round(cluster, round_index):
    """Returns the kernel stacks of the callers that stay blocked after the load has ended."""
    states, caller_ids = [], []
    for file_index in range(FILE_COUNT):
        os.mkdir(cluster.get_path(0, directory_name := f"{round_index}-{file_index}"))
        paths = [cluster.get_path(index, f"{directory_name}/file") for index in range(2)]
        create_object(paths[0], USER_ID, 0o666, b"")
        states.append(state := memoryview(mmap.mmap(-1, 16)).cast("q"))
        for arguments in [
            (extend_file, paths[1], os.O_WRONLY),
            (change_mode_and_extend_file, paths[0], os.O_RDWR),
            (read_last_record, paths[0], os.O_RDWR),
        ]:
            caller_ids.append(cluster.start_caller(repeat_call, *arguments, state))
    time.sleep(ROUND_SECONDS)
    for state in states:
        state[IS_STOPPING] = 1

    def have_callers_exited():
        caller_ids[:] = [pid for pid in caller_ids if cluster.wait_for_caller(pid, 0) is None]
        return not caller_ids

    wait_until(have_callers_exited, EXIT_TIMEOUT_SECONDS)
    return sorted({read_kernel_stack(pid) or "" for pid in caller_ids})


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--rtt=4ms", "-o", "busy_poll=0") as cluster:
        for round_index in range(ROUND_COUNT):
            if blocked_stacks := run_round(cluster, round_index):
                break
        return {"blocked_stacks": []}, {"blocked_stacks": blocked_stacks}


run_reproducer(run_case)
