"""On a restricted mount, a call on a file in a search-only directory starves while it is replaced.

Trigger: no fault. The directory has mode 0711. Another mount replaces the file by `rename` every
20 ms, at the default round trip of 40 ms. A user reads the file on a mount with its credential.
Expected: each read succeeds within 5 s.
With --control, the directory has mode 0755.
"""

import os
import time
from pathlib import Path

from support.cluster import start_cluster
from support.files import get_outcome
from support.mounts import start_mount
from support.runner import IS_CONTROL, make_outcome, run_reproducer
from support.user_process import USER_ID

DURATION_SECONDS = 20
INTERVAL_SECONDS = 0.02
LIMIT_SECONDS = 5


def record_reads(path):
    results, deadline = [], time.monotonic() + DURATION_SECONDS
    while (begin := time.monotonic()) < deadline:
        outcome = get_outcome(lambda: Path(path).read_bytes() and None)
        results.append((round(time.monotonic() - begin, 2), outcome))
        time.sleep(0.1)
    return results


def replace_file(path):
    Path(f"{path}.tmp").write_text(str(time.time()))
    os.rename(f"{path}.tmp", path)


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "-o", "busy_poll=0") as cluster:
        os.mkdir(cluster.get_path(0, "job"), 0o755 if IS_CONTROL else 0o711)
        replace_file(path := cluster.get_path(0, "job/status"))
        mount_path = start_mount(cluster, "workstation")
        user = cluster.start_user_process(USER_ID)
        user.start_call(record_reads, f"{mount_path}/job/status")
        deadline, replacement_count = time.monotonic() + DURATION_SECONDS, 0
        while time.monotonic() < deadline:
            replace_file(path)
            replacement_count += 1
            time.sleep(INTERVAL_SECONDS)
        results = user.get_result()
    errors = [result for result in results if result[1] != "ok"]
    return make_outcome(
        max(results)[0] < LIMIT_SECONDS and not errors,
        f"each read succeeds within {LIMIT_SECONDS} s",
        f"{len(results)} reads beside {replacement_count} replacements, "
        f"the longest of {max(results)[0]} s, errors={errors}",
    )


run_reproducer(run_case)
