"""A getxattr returns a value that the file had only while its ancestor was closed.

Trigger: no fault. On mount 0, the owner repeatedly closes public, sets an extended attribute of
public/keys/key to a secret, replaces that value, and opens public again. On mount 1, root calls
stat on that path, and other users call getxattr on it.
Expected: EACCES or the public value, because no state of the writer's history shows the secret to
those users.
With --control, the file has no group bits, so the kernel requests no ACL for it.
"""

import collections
import os
import random
import time

from support.cluster import start_cluster
from support.files import create_object, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

DURATION_SECONDS = 15
TREE_COUNT = 3
KEY_PATH = "public/keys/key"
ATTRIBUTE_NAME = "user.token"


def create_tree():
    os.mkdir("public", 0o705)
    os.mkdir("public/keys", 0o705)
    write_file(KEY_PATH, b"")
    os.chmod(KEY_PATH, 0o604 if IS_CONTROL else 0o644)
    os.setxattr(KEY_PATH, ATTRIBUTE_NAME, b"public")


def cycle_secret():
    os.chmod("public", 0o700)
    os.setxattr(KEY_PATH, ATTRIBUTE_NAME, b"secret")
    time.sleep(random.choice([0, 0.005, 0.01]))
    os.setxattr(KEY_PATH, ATTRIBUTE_NAME, b"public")
    os.chmod("public", 0o705)
    time.sleep(random.choice([0, 0.005, 0.02]))


def stat_key():
    os.stat(KEY_PATH)


def read_attribute():
    return os.getxattr(KEY_PATH, ATTRIBUTE_NAME)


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
    callers = [(USER_ID, 0, cycle_secret), *[(OTHER_USER_ID, 1, read_attribute)] * 4]
    callers += [(0, 1, stat_key)] * 2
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
