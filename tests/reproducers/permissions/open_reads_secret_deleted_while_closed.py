"""An open that waits twice reads a file that had a name only while its directory was closed.

Trigger: no fault. On mount 0, the owner repeatedly closes public, creates and deletes
public/keys/key, and opens public again. On mount 1, root calls stat on that path, and other users
open it.
Expected: EACCES or ENOENT, because no state of the writer's history lets them reach the file.
With --path-descriptor, they use O_PATH, also through a symlink, and each open counts as a read.
With --open-tree, they get such a descriptor from open_tree(2), which needs no privilege.
With --control, root makes no call.
"""

import collections
import ctypes
import os
import random
import sys
import time

from support.cluster import start_cluster
from support.files import LIBC, create_object, get_outcome, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

DURATION_SECONDS = 10
SYS_OPEN_TREE, AT_FDCWD = 428, -100
KEY_PATH = "public/keys/key"


def cycle_secret():
    os.chmod("public", 0o700)
    write_file(KEY_PATH, b"secret")
    time.sleep(random.choice([0, 0.005, 0.01]))
    os.unlink(KEY_PATH)
    os.chmod("public", 0o705)
    time.sleep(random.choice([0, 0.005, 0.02]))


def stat_key():
    os.stat(KEY_PATH)


def read_key():
    if "--open-tree" in sys.argv:
        name = random.choice([KEY_PATH, "link"])
        descriptor = LIBC.syscall(SYS_OPEN_TREE, AT_FDCWD, name.encode(), 0)
        if descriptor < 0:
            raise OSError(ctypes.get_errno(), "open_tree")
        os.close(descriptor)
    elif "--path-descriptor" in sys.argv:
        os.close(os.open(random.choice([KEY_PATH, "link"]), os.O_PATH))
    else:
        read_file(KEY_PATH)


def count_outcomes(function):
    counts = collections.Counter()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        counts[get_outcome(function)] += 1
        time.sleep(0.0005)
    return counts


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms", "-o", "busy_poll=0") as cluster:
        for name in ("tree", "tree/public", "tree/public/keys"):
            create_object(cluster.get_path(0, name), USER_ID, 0o705)
        os.symlink(KEY_PATH, cluster.get_path(0, "tree/link"))
        callers = [(USER_ID, 0, cycle_secret), *[(OTHER_USER_ID, 1, read_key)] * 4]
        callers += [] if IS_CONTROL else [(0, 1, stat_key)] * 2
        processes = [cluster.start_user_process(user_id) for user_id, _, _ in callers]
        for process, (_, mount_index, function) in zip(processes, callers):
            process.run_call(os.chdir, cluster.get_path(mount_index, "tree"))
            process.start_call(count_outcomes, function)
        results = [process.get_result() for process in processes]
    print(results)
    assert list(results[0]) == ["ok"]
    secret_count = sum(counts["ok"] for counts in results[1:5])
    return "0 secrets are read", f"{secret_count} secrets are read"


run_reproducer(run_case)
