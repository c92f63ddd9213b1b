"""An open passes a directory that a chown, an ACL or a move has closed on the same mount.

Trigger: as in waiting_open_passes_ancestor_closed_on_own_mount.py, with those changes.
Expected: each open fails with EACCES or ENOENT. Descriptors and a working directory beneath that
directory keep working, also for io_uring and 32-bit programs.
With --control, the open starts after the key exists.
"""

import os
import struct
import time

from support.attribute_reads import ATTRIBUTE_NAME, read_as_32_bit_program, read_by_io_uring
from support.cluster import start_cluster
from support.files import create_object, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

PATH_COMPONENTS = ["project", *"abcdefghijkl"]
DIRECTORY_NAMES = ["/".join(PATH_COMPONENTS[: count + 1]) for count in range(len(PATH_COMPONENTS))]
# The owner, a named user, the group, the mask and others.
DENYING_ACL = struct.pack("I", 2) + b"".join(
    struct.pack("HHi", *entry)
    for entry in [(1, 7, -1), (2, 0, OTHER_USER_ID), (4, 5, -1), (16, 5, -1), (32, 0, -1)]
)


def change_group(base_path):
    os.chown(f"{base_path}/project", -1, USER_ID)


def change_acl(base_path):
    os.setxattr(f"{base_path}/project", "system.posix_acl_access", DENYING_ACL)


def move_directory(base_path):
    os.rename(f"{base_path}/project", f"{base_path}/private/project")


def write_secret(change, base_path):
    change(base_path)
    write_file("key", b"secret")


def use_descriptor(descriptor):
    os.fstat(descriptor)
    os.fchmod(descriptor, 0o644)
    os.write(descriptor, b"x")
    values = {
        os.getxattr(descriptor, ATTRIBUTE_NAME),
        read_by_io_uring(descriptor),
        read_as_32_bit_program(descriptor),
    }
    return values == {b"value"} and read_file("own") == b"x"


def create_tree(cluster, name):
    """Returns its path on both mounts."""
    remote_path, local_path = (cluster.get_path(index, name) for index in range(2))
    create_object(remote_path, USER_ID, 0o755)
    create_object(f"{remote_path}/private", USER_ID, 0o700)
    create_object(f"{remote_path}/project", USER_ID, 0o750, group_id=OTHER_USER_ID)
    for directory_name in DIRECTORY_NAMES[1:]:
        create_object(f"{remote_path}/{directory_name}", USER_ID, 0o775)
    return remote_path, local_path


def race_with_open(cluster, change):
    remote_path, local_path = create_tree(cluster, change.__name__)
    leaf_path = f"{local_path}/{DIRECTORY_NAMES[-1]}"
    owner, reader = map(cluster.start_user_process, [USER_ID, OTHER_USER_ID])
    assert owner.run_call(os.chdir, leaf_path) == "OK"
    for name in DIRECTORY_NAMES[1:]:
        os.chmod(f"{remote_path}/{name}", 0o755)
    if not IS_CONTROL:
        reader.start_call(read_file, f"{leaf_path}/key")
    time.sleep(0.02)
    assert owner.run_call(write_secret, change, local_path) == "OK"
    if IS_CONTROL:
        reader.start_call(read_file, f"{leaf_path}/key")
    result = reader.get_result()
    return result in ("EACCES", "ENOENT") or result


def use_earlier_descriptor(cluster, change):
    _, local_path = create_tree(cluster, f"{change.__name__}-descriptor")
    leaf_path = f"{local_path}/{DIRECTORY_NAMES[-1]}"
    create_object(f"{leaf_path}/own", OTHER_USER_ID, 0o644, b"")
    os.setxattr(f"{leaf_path}/own", ATTRIBUTE_NAME, b"value")
    holder = cluster.start_user_process(OTHER_USER_ID)
    assert holder.run_call(os.chdir, leaf_path) == "OK"
    descriptor = holder.run_call(os.open, "own", os.O_RDWR)
    change(local_path)
    return holder.run_call(use_descriptor, descriptor)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=60ms", "-o", "busy_poll=0") as cluster:
        changes = (change_group, change_acl, move_directory)
        return [(True, True)] * len(changes), [
            (race_with_open(cluster, change), use_earlier_descriptor(cluster, change))
            for change in changes
        ]


run_reproducer(run_case)
