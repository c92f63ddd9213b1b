"""Linux system calls that the os module lacks."""

import ctypes
import errno
import os

AT_FDCWD = -100
RENAME_NOREPLACE = 1
RENAME_EXCHANGE = 2
FALLOC_FL_KEEP_SIZE = 1
FALLOC_FL_PUNCH_HOLE = 2
FALLOC_FL_ZERO_RANGE = 16
LIBC = ctypes.CDLL(None, use_errno=True)


class DirectoryEntry(ctypes.Structure):
    """struct dirent64"""

    _fields_ = [
        ("inode_number", ctypes.c_uint64),
        ("next_offset", ctypes.c_int64),
        ("record_bytes", ctypes.c_ushort),
        ("type", ctypes.c_ubyte),
        ("name", ctypes.c_char * 256),
    ]


def call_libc(name, *arguments):
    result = getattr(LIBC, name)(*arguments)
    if result < 0:
        raise OSError(ctypes.get_errno(), name)
    return result


def rename_with_flags(source, target, flags):
    call_libc("renameat2", AT_FDCWD, os.fsencode(source), AT_FDCWD, os.fsencode(target), flags)


def allocate_range(descriptor, mode, offset, size_bytes):
    call_libc("fallocate", descriptor, mode, ctypes.c_int64(offset), ctypes.c_int64(size_bytes))


def read_entries(descriptor, capacity_bytes=4096):
    """Returns (name, offset of the next entry) for each entry of one getdents64 call."""
    buffer = ctypes.create_string_buffer(capacity_bytes + ctypes.sizeof(DirectoryEntry))
    used_bytes = call_libc("getdents64", descriptor, buffer, capacity_bytes)
    entries = []
    position = 0
    while position < used_bytes:
        entry = DirectoryEntry.from_buffer(buffer, position)
        entries.append((os.fsdecode(entry.name), entry.next_offset))
        position += entry.record_bytes
    return entries


def list_data_ranges(descriptor):
    """Returns the (begin, end) offsets that SEEK_DATA and SEEK_HOLE report."""
    ranges = []
    end = 0
    while True:
        try:
            begin = os.lseek(descriptor, end, os.SEEK_DATA)
        except OSError as error:
            if error.errno == errno.ENXIO:
                return ranges
            raise
        end = os.lseek(descriptor, begin, os.SEEK_HOLE)
        ranges.append((begin, end))
