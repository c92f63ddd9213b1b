"""File operations."""

import ctypes
import errno
import os
from pathlib import Path

import harness

KIB = 1024
MIB = 1024 * KIB
PAGE_BYTES = 4 * KIB
BLOCK_BYTES = 64 * KIB
FALLOC_FL_KEEP_SIZE = 1
FALLOC_FL_PUNCH_HOLE = 2
FALLOC_FL_ZERO_RANGE = 16
MS_RDONLY = 1
MS_REMOUNT = 32
LIBC = ctypes.CDLL(None, use_errno=True)


def list_mount_points(directory):
    return list(map(str, harness.list_mount_points(Path(directory))))


def remount_path(path, flags):
    """Returns the error number."""
    result = LIBC.mount(None, bytes(path), None, ctypes.c_ulong(MS_REMOUNT | flags), None)
    return 0 if result == 0 else ctypes.get_errno()


def write_file(path, content, mode="wb"):
    with open(path, mode) as file:
        file.write(content)


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


def get_outcome(function, *arguments):
    """Returns "ok", or the name of the errno that `function` raises."""
    try:
        function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "ok"


def write_random_file(path, size_bytes):
    with open(path, "wb", buffering=0) as file:
        while size_bytes > 0:
            size_bytes -= file.write(os.urandom(min(size_bytes, MIB)))


def create_object(path, owner_id, mode, content=None, group_id=None):
    """Creates a directory if content is None, and otherwise a regular file."""
    if content is None:
        os.mkdir(path)
    else:
        write_file(path, content)
    os.chown(path, owner_id, owner_id if group_id is None else group_id)
    os.chmod(path, mode)


def allocate_range(descriptor, mode, offset, size_bytes):
    if LIBC.fallocate(descriptor, mode, ctypes.c_long(offset), ctypes.c_long(size_bytes)) != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
