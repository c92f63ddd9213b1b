"""On an unprivileged mount, a rename between two shared directories stalls for 20 s.

Trigger: no fault. The daemons have no root; they may trace their callers. As in a maildir, four
processes on two mounts create files in tmp/, rename them into new/, and claim the files of new/ by
a rename into cur/. Each round of 1.5 s uses new directories.
Expected: no rename takes over 15 s.
Control: the daemons run as root.
With --cut-office an unrelated lookup on each mount waits for a cut office meanwhile.
"""

import contextlib
import os
import sys
import time

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, make_outcome, run_reproducer

PROCESS_COUNT = 4
ROUND_COUNT = 25
ROUND_SECONDS = 1.5
MAX_RENAME_SECONDS = 15
HAS_CUT_OFFICE = "--cut-office" in sys.argv


def measure_rename(source_path, target_path):
    start_time = time.monotonic()
    with contextlib.suppress(FileNotFoundError):
        os.rename(source_path, target_path)
    return time.monotonic() - start_time


def run_queue(directory):
    """Returns the longest duration of a rename, in seconds."""
    os.chdir(directory)
    durations = []
    deadline = time.monotonic() + ROUND_SECONDS
    while time.monotonic() < deadline:
        name = os.urandom(6).hex()
        write_file(f"tmp/{name}", b"message")
        durations.append(measure_rename(f"tmp/{name}", f"new/{name}"))
        for name in os.listdir("new"):
            durations.append(measure_rename(f"new/{name}", f"cur/{name}"))
    return int(max(durations))


def start_blocked_lookups(cluster):
    os.makedirs(cluster.get_path(2, "offices/private"))
    cluster.flush_mount(2)
    for index in range(2):
        os.mkdir(cluster.get_path(index, f"mount-{index}"))
        os.listdir(cluster.get_path(index))
    # A lookup that waited in the root would block those of the rounds' directories; see bug 109.
    descriptors = [os.open(cluster.get_path(index, "offices"), os.O_PATH) for index in range(2)]
    write_file(cluster.get_path(2, "offices/private/file"), b"data")
    cluster.partition_nodes("site-2")
    for descriptor in descriptors:
        cluster.start_caller(os.stat, f"/proc/self/fd/{descriptor}/private/file")


def run_case():
    options = ["--mounts=3", "--sites=3"] if HAS_CUT_OFFICE else []
    with start_cluster("--servers=1", "--rtt=1ms", "-o", "busy_poll=0", *options) as cluster:
        if HAS_CUT_OFFICE:
            for round_index in range(ROUND_COUNT):
                os.mkdir(cluster.get_path(0, round_index))
            start_blocked_lookups(cluster)
        for round_index in range(ROUND_COUNT):
            for name in ("tmp", "new", "cur"):
                os.makedirs(cluster.get_path(0, f"{round_index}/{name}"))
            caller_ids = [
                cluster.start_caller(run_queue, cluster.get_path(index % 2, round_index))
                for index in range(PROCESS_COUNT)
            ]
            durations = [cluster.wait_for_caller(caller_id, 90) for caller_id in caller_ids]
            assert not {None, 255} & set(durations), durations
            if max(durations) > MAX_RENAME_SECONDS:
                break
        return make_outcome(
            max(durations) <= MAX_RENAME_SECONDS,
            f"no rename above {MAX_RENAME_SECONDS} s",
            f"longest renames of {durations} s in round {round_index}",
        )


run_reproducer(run_case, is_unprivileged=not IS_CONTROL)
