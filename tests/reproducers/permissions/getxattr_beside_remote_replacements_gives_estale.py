"""getxattr gives ESTALE while another mount repeatedly replaces the file.

Trigger: no fault. Mount 1 renames a new file with a user attribute over "file" every 10 ms.
Expected: each getxattr on mount 0 succeeds. With --control, the file is not replaced.
"""

import collections
import os
import time

from support.cluster import start_cluster
from support.files import create_object, get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

DURATION_SECONDS = 4
ATTRIBUTE_NAME = "user.label"


def publish_file(directory):
    write_file(f"{directory}/new", b"data")
    os.setxattr(f"{directory}/new", ATTRIBUTE_NAME, b"label")
    os.rename(f"{directory}/new", f"{directory}/file")


def count_outcomes(path):
    counts = collections.Counter()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        counts[get_outcome(os.getxattr, path, ATTRIBUTE_NAME)] += 1
    return counts


def run_case():
    with start_cluster("--servers=1", "--rtt=5ms", "-o", "busy_poll=0") as cluster:
        directory = cluster.get_path(1, "directory")
        create_object(directory, USER_ID, 0o755)
        publish_file(directory)
        reader = cluster.start_user_process(USER_ID)
        reader.start_call(count_outcomes, cluster.get_path(0, "directory/file"))
        deadline = time.monotonic() + DURATION_SECONDS
        while not IS_CONTROL and time.monotonic() < deadline:
            publish_file(directory)
            time.sleep(0.01)
        print(counts := reader.get_result())
        return ["ok"], sorted(counts)


run_reproducer(run_case)
