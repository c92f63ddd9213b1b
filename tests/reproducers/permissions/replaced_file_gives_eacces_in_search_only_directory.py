"""On a restricted mount, a file that is replaced in a search-only directory gives EACCES.

Trigger: no fault. The directory has mode 0711. Another mount keeps replacing a file of mode 0644 in
it by `rename`. Three processes call `stat`, `getxattr` and, through a symlink, `open` on it,
on a restricted mount.
Expected: no call gives EACCES.
With --control, the directory has mode 0755.
"""

import collections
import os
import random
import time
from pathlib import Path

from support.cluster import start_cluster
from support.files import get_outcome
from support.mounts import start_mount
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

ROUND_COUNT = 15
ROUND_SECONDS = 4
CALLS = {
    "stat": os.stat,
    "getxattr": lambda path: os.getxattr(path, "user.note"),
    "open": lambda path: os.close(os.open(f"{path}.link", os.O_RDONLY)),
}


def count_outcomes(path, deadline):
    generator, counts = random.Random(), collections.Counter()
    while time.monotonic() < deadline:
        name = generator.choice(list(CALLS))
        counts[f"{name} {get_outcome(CALLS[name], path)}"] += 1
        time.sleep(generator.random() * 0.02)
    return dict(counts)


def replace_file(path):
    Path(f"{path}.tmp").write_text("content")
    os.setxattr(f"{path}.tmp", "user.note", b"value")
    os.rename(f"{path}.tmp", path)


def run_case():
    options = ("--servers=1", "--shards=3", "--mounts=1", "--rtt=5ms", "-o", "busy_poll=0")
    with start_cluster(*options) as cluster:
        mount_path, counts = start_mount(cluster, "workstation"), collections.Counter()
        users = [cluster.start_user_process(USER_ID) for _ in range(3)]
        for index in range(ROUND_COUNT):
            os.mkdir(cluster.get_path(0, str(index)), 0o755 if IS_CONTROL else 0o711)
            replace_file(path := cluster.get_path(0, f"{index}/status"))
            os.symlink("status", f"{path}.link")
            deadline = time.monotonic() + ROUND_SECONDS
            for user in users:
                user.start_call(count_outcomes, f"{mount_path}/{index}/status", deadline)
            while time.monotonic() < deadline:
                replace_file(path)
                time.sleep(random.random() * 0.01)
            for user in users:
                counts.update(user.get_result())
    print(dict(counts))
    return {}, {key: count for key, count in counts.items() if key.endswith("EACCES")}


run_reproducer(run_case)
