"""Calls with a path use an object that no state of the history let them use.

Trigger: a mount is partitioned beyond its lease. There, other users, who hold no descriptor, each
start one call on their own tree. The names are cached, and the permission check of the object waits
for the servers. Meanwhile the owner, on another mount, takes each object out of their reach, and
then loosens it and sets a secret attribute.
Expected: each call is denied, or finds no file.
With --control, the calls start after the partition has ended.
"""

import ctypes
import os
import struct
import time

from support.attribute_reads import ATTRIBUTE_NAME, read_as_32_bit_program, read_by_io_uring
from support.cluster import start_cluster
from support.files import LIBC, create_object, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

AT_FDCWD = -100
OPENAT2_NUMBER = 437
MAX_ROUND_COUNT = 3
DENIALS = ("EACCES", "ENOENT", "EPERM")


def close_ancestor(base_path):
    os.chmod(f"{base_path}/public", 0o700)


def move_object(base_path):
    os.rename(f"{base_path}/public/object", f"{base_path}/private/object")


def unlink_object(base_path):
    os.unlink(f"{base_path}/public/object")


def read_attribute(path):
    return os.getxattr(path, ATTRIBUTE_NAME)


def truncate_file(path):
    os.truncate(path, 0)


def link_file(path):
    os.link(path, f"{os.path.dirname(path)}/../link")


def check_access(path):
    return "OK" if os.access(path, os.R_OK) else "EACCES"


def open_by_openat2(path):
    how = struct.pack("QQQ", os.O_RDONLY, 0, 0)
    arguments = (ctypes.c_long(AT_FDCWD), path.encode(), how, ctypes.c_long(len(how)))
    if LIBC.syscall(ctypes.c_long(OPENAT2_NUMBER), *arguments) < 0:
        raise OSError(ctypes.get_errno(), "openat2 failed")


ATTRIBUTE_READS = [read_attribute, read_by_io_uring, read_as_32_bit_program]
FILE_CALLS = [read_file, open_by_openat2, truncate_file, link_file, check_access, *ATTRIBUTE_READS]
CHANGES = [close_ancestor, move_object, unlink_object]
# A change, a call, and the mode of the object before and after the change.
CASES = [
    *((change, call, 0o600, 0o666) for change in CHANGES for call in FILE_CALLS),
    *((change, call, 0o644, 0o644) for change in CHANGES for call in ATTRIBUTE_READS),
    (move_object, os.listdir, 0o700, 0o755),
]


def run_round():
    """Returns the wrong results, and the names of the calls that returned during the partition."""
    with start_cluster("--servers=1", "--lease=12s", "--rtt=4ms", "-o", "busy_poll=0") as cluster:
        readers = [cluster.start_user_process(OTHER_USER_ID) for _ in CASES]
        paths = [cluster.get_path(1, f"{index}/public/object") for index in range(len(CASES))]
        for index in range(len(CASES)):
            for name, mode in (("", 0o777), ("public", 0o755), ("private", 0o700)):
                create_object(cluster.get_path(0, f"{index}/{name}"), USER_ID, mode)
        for index, (_, call, mode, _) in enumerate(CASES):
            content = None if call is os.listdir else b"a"
            create_object(cluster.get_path(0, f"{index}/public/object"), USER_ID, mode, content)
        for index, (_, call, _, _) in enumerate(CASES):
            for _ in range(3):
                readers[index].run_call(read_file, paths[index])
            # Recalls the size and times of the object from mount 1, which keeps the name.
            path = cluster.get_path(0, f"{index}/public/object")
            write_file(f"{path}/file" if call is os.listdir else path, b"b", "ab")
        # Later writes have recalled the neighbors of their files.
        for path in paths * 2:
            os.close(os.open(path, os.O_PATH))
        cluster.partition_nodes("mount-1")
        time.sleep(0.2)

        def start_calls():
            for reader, path, (_, call, _, _) in zip(readers, paths, CASES):
                reader.start_call(call, path)

        if not IS_CONTROL:
            start_calls()
        time.sleep(0.5)
        for index, (change, _, _, mode) in enumerate(CASES):
            descriptor = os.open(cluster.get_path(0, f"{index}/public/object"), os.O_RDONLY)
            change(cluster.get_path(0, index))
            os.fchmod(descriptor, mode)
            os.setxattr(descriptor, ATTRIBUTE_NAME, b"secret")
        names = [f"{change.__name__} {call.__name__} {mode:o}" for change, call, mode, _ in CASES]
        early_names = {name for name, reader in zip(names, readers) if reader.connection.poll()}
        cluster.heal_partitions()
        if IS_CONTROL:
            start_calls()
        results = {name: reader.get_result() for name, reader in zip(names, readers)}
        return {name: value for name, value in results.items() if value not in DENIALS}, early_names


def run_case():
    for _ in range(MAX_ROUND_COUNT):
        failures, early_names = run_round()
        # A mount that still leases a readable object answers at once, before the attribute exists.
        # Such a round has missed its trigger, and does not count.
        if not failures or any(
            result != "ENODATA" or name not in early_names or not name.endswith("644")
            for name, result in failures.items()
        ):
            break
    return {}, failures


run_reproducer(run_case)
