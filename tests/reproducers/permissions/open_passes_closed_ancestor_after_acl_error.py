"""An open reads a file that its mode admitted only while its ancestor was closed.

Trigger: no fault. The owner repeatedly closes public, changes the mode of public/keys/key from 0640
to 0644 and back, and opens public again. Other users open that file and root calls stat on it,
with --remote on another mount.
Expected: EACCES, because no state of the writer's history lets them read the file.
With --control, the modes are 0600 and 0604.
"""

import collections
import os
import random
import sys
import time

from support.cluster import start_cluster
from support.files import create_object, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

DURATION_SECONDS = 10
TREE_COUNT = 3
KEY_PATH = "public/keys/key"
# Without group bits, the kernel requests no ACL.
GROUP_BITS = 0 if IS_CONTROL else 0o040
MOUNT_INDEX = 1 if "--remote" in sys.argv else 0


def create_tree():
    os.mkdir("public", 0o705)
    os.mkdir("public/keys", 0o705)
    write_file(KEY_PATH, b"secret")
    os.chmod(KEY_PATH, 0o600 | GROUP_BITS)


def cycle_secret():
    os.chmod("public", 0o700)
    os.chmod(KEY_PATH, 0o604 | GROUP_BITS)
    time.sleep(random.choice([0, 0.005, 0.01]))
    os.chmod(KEY_PATH, 0o600 | GROUP_BITS)
    os.chmod("public", 0o705)
    time.sleep(random.choice([0, 0.005, 0.02]))


def stat_key():
    os.stat(KEY_PATH)


def read_key():
    return read_file(KEY_PATH)


def count_results(function):
    counts = collections.Counter()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        try:
            counts[function()] += 1
        except OSError as error:
            counts[error.strerror] += 1
        time.sleep(0.0005)
    return counts


def run_case():
    callers = [(USER_ID, 0, cycle_secret), *[(OTHER_USER_ID, MOUNT_INDEX, read_key)] * 4]
    callers += [(0, MOUNT_INDEX, stat_key)] * 2
    with start_cluster("--servers=1", "--rtt=4ms", "-o", "busy_poll=0") as cluster:
        calls = []
        for tree_name in (f"tree-{index}" for index in range(TREE_COUNT)):
            create_object(cluster.get_path(0, tree_name), USER_ID, 0o705)
            for user_id, mount_index, function in callers:
                process = cluster.start_user_process(user_id)
                process.run_call(os.chdir, cluster.get_path(mount_index, tree_name))
                if function is cycle_secret:
                    assert process.run_call(create_tree) == "OK"
                calls.append((process, function))
        for process, function in calls:
            process.start_call(count_results, function)
        counts = sum((process.get_result() for process, _ in calls), collections.Counter())
    print(dict(counts))
    return "0 secrets are read", f"{counts[b'secret']} secrets are read"


run_reproducer(run_case)
