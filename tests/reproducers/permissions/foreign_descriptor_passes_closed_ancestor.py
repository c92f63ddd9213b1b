"""A getxattr returns a value that only ever existed beneath a closed ancestor.

Trigger: a mount is partitioned beyond its lease. There, another user calls getxattr with an
absolute path, and its permission check waits for the servers. The size argument equals the number
of a descriptor of a tmpfs file, which has the same inode number as the file of that path. Meanwhile
the owner, on another mount, runs chmod 700 project, and then sets the attribute.
Expected: EACCES, or the earlier value.
With --control, the descriptor has another number.
"""

import ctypes
import os
import time

from support.cluster import start_cluster
from support.files import LIBC, create_object, write_file
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

BUFFER_BYTES = 200


def read_attribute(path):
    value = ctypes.create_string_buffer(BUFFER_BYTES)
    size_bytes = LIBC.getxattr(path.encode(), b"user.key", value, ctypes.c_size_t(BUFFER_BYTES))
    if size_bytes < 0:
        raise OSError(ctypes.get_errno(), "getxattr failed")
    return value.raw[:size_bytes]


def open_file_with_inode_number(directory, inode_number):
    directory.mkdir()
    run_command("mount", "-t", "tmpfs", "none", directory)
    for index in range(inode_number):
        descriptor = os.open(directory / str(index), os.O_CREAT | os.O_RDONLY)
        if os.fstat(descriptor).st_ino == inode_number:
            return descriptor
        os.close(descriptor)
    raise RuntimeError(f"the tmpfs has skipped inode_number={inode_number}")


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--lease=12s", "-o", "busy_poll=0") as cluster:
        owner_path, reader_path = (cluster.get_path(i, "project/output/key") for i in range(2))
        create_object(cluster.get_path(0, "project"), USER_ID, 0o755)
        create_object(cluster.get_path(0, "project/output"), USER_ID, 0o755)
        create_object(owner_path, USER_ID, 0o644, b"a")
        os.setxattr(owner_path, "user.key", b"public")
        descriptor = open_file_with_inode_number(
            cluster.work_directory / "tmpfs", os.stat(owner_path).st_ino
        )
        os.dup2(descriptor, BUFFER_BYTES + 1 if IS_CONTROL else BUFFER_BYTES)
        os.close(descriptor)
        reader = cluster.start_user_process(OTHER_USER_ID)
        for _ in range(3):
            assert reader.run_call(read_attribute, reader_path) == b"public"
        # Recalls the file's size and times from mount 1, which keeps the name.
        write_file(owner_path, b"b", "ab")
        cluster.partition_nodes("mount-1")
        time.sleep(0.2)
        reader.start_call(read_attribute, reader_path)
        time.sleep(0.3)
        os.chmod(cluster.get_path(0, "project"), 0o700)
        os.setxattr(owner_path, "user.key", b"secret")
        cluster.heal_partitions()
        result = reader.get_result()
        print(result)
        return "no secret", "no secret" if result in ("EACCES", b"public") else result


run_reproducer(run_case)
