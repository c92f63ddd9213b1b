"""F_OFD_GETLK with F_UNLCK reports no lock, although the descriptor holds one.

Trigger: since Linux 6.6, that query returns a lock of the caller's own open file description.

Expected: it returns the write lock, as on a local file system. The control asks with F_WRLCK
through a second descriptor.
"""

import fcntl
import os
import struct
import tempfile

from support.runner import IS_CONTROL, run_on_mounts

FLOCK_FORMAT = "hhqqi4x"


def query_lock(directory):
    """Returns the type, start and length of the reported lock."""
    descriptor = os.open(f"{directory}/file", os.O_RDWR | os.O_CREAT)
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, 0, 3, 5, 0))
    if IS_CONTROL:
        descriptor = os.open(f"{directory}/file", os.O_RDWR)
    query = struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK if IS_CONTROL else fcntl.F_UNLCK, 0, 0, 0, 0)
    lock_type, _, start_offset, length_bytes, _ = struct.unpack(
        FLOCK_FORMAT, fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, query)
    )
    return lock_type, start_offset, length_bytes


def run_case(mount_paths):
    return query_lock(tempfile.mkdtemp()), query_lock(mount_paths[0])


if __name__ == "__main__":
    run_on_mounts(run_case)
