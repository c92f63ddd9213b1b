"""`open` gives ESTALE beside a rename or a hard link on the same mount.

Trigger: no fault, one mount. A user publishes a file by a rename from another directory, and then
changes its mode from 0600 to 0644. That user either repeats this, or only adds and removes a second
link. Another user opens the file by its path meanwhile.
Expected: each open succeeds or gives EACCES, as on ext4 and 0.4.0.
With --control, the chmod precedes the rename.
"""

import collections
import os
import time

from support.cluster import start_cluster
from support.files import create_object, get_outcome
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

DURATION_SECONDS = 4


def publish_file(base_path):
    descriptor = os.open(f"{base_path}/staging/file", os.O_CREAT | os.O_WRONLY, 0o600)
    os.close(descriptor)
    if IS_CONTROL:
        os.chmod(f"{base_path}/staging/file", 0o644)
    os.rename(f"{base_path}/staging/file", f"{base_path}/public/file")
    os.chmod(f"{base_path}/public/file", 0o644)


def add_and_remove_link(base_path):
    os.link(f"{base_path}/public/file", f"{base_path}/staging/link")
    os.unlink(f"{base_path}/staging/link")


def open_file(base_path):
    os.close(os.open(f"{base_path}/public/file", os.O_RDONLY))


def count_outcomes(function, base_path):
    counts = collections.Counter()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        counts[get_outcome(function, base_path)] += 1
    return dict(counts)


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=4ms", "-o", "busy_poll=0") as cluster:
        writer = cluster.start_user_process(USER_ID)
        reader = cluster.start_user_process(OTHER_USER_ID)
        error_counts = []
        for change in (publish_file, add_and_remove_link):
            base_path = cluster.get_path(0, change.__name__)
            for name in ("", "public", "staging"):
                create_object(f"{base_path}/{name}", USER_ID, 0o755)
            assert writer.run_call(publish_file, base_path) == "OK"
            writer.start_call(count_outcomes, change, base_path)
            counts = reader.run_call(count_outcomes, open_file, base_path)
            print(f"{change.__name__}: {writer.get_result()}, open: {counts}")
            error_counts.append(counts.get("ESTALE", 0))
        return [0, 0], error_counts


run_reproducer(run_case)
