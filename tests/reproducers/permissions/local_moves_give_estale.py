"""Calls with a path give ESTALE beside repeated changes on the same mount.

Trigger: no fault, one mount. A user repeats one change: a replacement of a file by a rename, or a
move of a file or directory into a closed directory and back. Other users call open, stat, getxattr
and listxattr on the object. With --ancestors, the object's parent moves or its ACL changes.
Expected: as on ext4, no call gives ESTALE.
With --control, nothing changes.
"""

import collections
import os
import struct
import sys
import time

from support.cluster import start_cluster
from support.files import create_object, get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

DURATION_SECONDS = 2
ACL_NAME = "system.posix_acl_access"
ATTRIBUTE_NAME = "user.label"


def replace_file(name):
    write_file("private/new", b"")
    os.setxattr("private/new", ATTRIBUTE_NAME, b"label")
    os.rename("private/new", f"public/{name}")
    os.chmod(f"public/{name}", 0o666)


def hide_and_restore(name):
    os.rename(f"public/{name}", "private/object")
    os.rename("private/object", f"public/{name}")


def set_and_remove_acl(name):
    entries = ((1, 7, -1), (2, 0, OTHER_USER_ID), (4, 7, -1), (16, 7, -1), (32, 7, -1))
    value = struct.pack("I", 2) + b"".join(struct.pack("HHi", *entry) for entry in entries)
    os.setxattr(f"public/{name}", ACL_NAME, value)
    os.removexattr(f"public/{name}", ACL_NAME)


def open_path(path):
    os.close(os.open(path, os.O_RDONLY))


def read_attribute(path):
    os.getxattr(path, ATTRIBUTE_NAME)


def count_outcomes(function, path):
    counts = collections.Counter()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        counts[get_outcome(function, path)] += 1
    return counts


CALLS = [open_path, os.stat, read_attribute, os.listxattr]
TARGETS = [("file", "file"), ("directory", "directory")]
# A change, its object, and the object of the calls.
CASES = [(replace_file, "file", "file"), *((hide_and_restore, *names) for names in TARGETS)]
if "--ancestors" in sys.argv:
    CALLS.append(os.utime)
    CASES = [
        (change, "directory", "directory/file") for change in (hide_and_restore, set_and_remove_acl)
    ]


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=4ms", "-o", "busy_poll=0") as cluster:
        writer = cluster.start_user_process(USER_ID)
        readers = [cluster.start_user_process(OTHER_USER_ID) for _ in CALLS]
        failures = []
        for index, (change, changed_name, name) in enumerate(CASES):
            base_path = cluster.get_path(0, index)
            for path in ("", "public", "public/directory"):
                create_object(f"{base_path}/{path}", USER_ID, 0o777)
            create_object(f"{base_path}/private", USER_ID, 0o700)
            for path in ("public/file", "public/directory/file"):
                create_object(f"{base_path}/{path}", USER_ID, 0o666, b"")
            writer.run_call(os.chdir, base_path)
            writer.start_call(count_outcomes, len if IS_CONTROL else change, changed_name)
            for reader, call in zip(readers, CALLS):
                reader.start_call(count_outcomes, call, f"{base_path}/public/{name}")
            results = [reader.get_result() for reader in readers]
            assert list(writer.get_result()) == ["ok"]
            print(change.__name__, name, [dict(counts) for counts in results])
            failures += [
                f"{change.__name__} {name} {call.__name__}"
                for call, counts in zip(CALLS, results)
                if counts["ESTALE"]
            ]
        return [], failures


run_reproducer(run_case)
