"""link, open and utimensat give ESTALE on one mount while hard links of their file are removed.

Trigger: no fault and no other mount. A user creates a file with mode 0644, renames it into a cache
directory, and makes it executable. Two processes then add and remove their own hard links of it,
and two others read and touch it by its name in the cache, which never changes.
Expected: every call succeeds, as on ext4.
Control: the chmod precedes the rename.
"""

import collections
import os
import time

from support.cluster import start_cluster
from support.files import create_object, get_outcome, read_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

DURATION_SECONDS = 5
CACHED_PATH = "cache/program"


def cycle_link(path):
    link_path = f"output/{os.getpid()}"
    os.link(path, link_path)
    os.unlink(link_path)


def count_errors(function):
    counts = collections.Counter()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        counts[get_outcome(function, CACHED_PATH)] += 1
    print(function.__name__, dict(counts))
    return counts.total() - counts["ok"]


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=2ms") as cluster:
        os.chdir(cluster.get_path(0))
        for name in ("temporary", "cache", "output"):
            create_object(name, USER_ID, 0o755)
        create_object("temporary/program", USER_ID, 0o755 if IS_CONTROL else 0o644, b"x")
        functions = [cycle_link, cycle_link, read_file, os.utime]
        processes = [cluster.start_user_process(USER_ID) for _ in functions]
        assert processes[0].run_call(os.rename, "temporary/program", CACHED_PATH) == "OK"
        assert processes[0].run_call(os.chmod, CACHED_PATH, 0o755) == "OK"
        for process, function in zip(processes, functions):
            process.start_call(count_errors, function)
        return "0 errors", f"{sum(process.get_result() for process in processes)} errors"


run_reproducer(run_case)
