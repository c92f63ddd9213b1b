"""After a directory is moved, its listing on the same mount gives ".." the old parent's inode.

Trigger: one process lists `a/child`, renames it to `b/child`, and lists it again.
Expected: d_ino of ".." equals st_ino of `b`.
Control: the first listing is omitted.
"""

import ctypes
import os
import struct

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer

ENTRY_HEADER = struct.Struct("=QqHB")


def list_inode_numbers(path):
    buffer = ctypes.create_string_buffer(65536)
    descriptor = os.open(path, os.O_RDONLY)
    inode_numbers = {}
    while (size_bytes := ctypes.CDLL(None).getdents64(descriptor, buffer, len(buffer))) > 0:
        offset = 0
        while offset < size_bytes:
            inode_number, _, entry_bytes, _ = ENTRY_HEADER.unpack_from(buffer, offset)
            name = buffer.raw[offset + ENTRY_HEADER.size :].partition(b"\0")[0]
            inode_numbers[name] = inode_number
            offset += entry_bytes
    os.close(descriptor)
    return inode_numbers


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--mounts=1") as cluster:
        os.makedirs(cluster.get_path(0, "a/child"))
        os.mkdir(cluster.get_path(0, "b"))
        if not IS_CONTROL:
            list_inode_numbers(cluster.get_path(0, "a/child"))
        os.rename(cluster.get_path(0, "a/child"), cluster.get_path(0, "b/child"))
        names = {os.stat(cluster.get_path(0, name)).st_ino: name for name in ("a", "b")}
        parent_number = list_inode_numbers(cluster.get_path(0, "b/child"))[b".."]
        return '".." is b', f'".." is {names.get(parent_number)}'


run_reproducer(run_case)
