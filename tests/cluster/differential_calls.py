"""The system calls of the differential test.

Each runs in the root directory of a tree, and returns only values that must be equal on all file
systems. `files` maps a handle to an open descriptor of that tree.
"""

import hashlib
import mmap
import os
import random
import stat

from system_calls import allocate_range, list_data_ranges, rename_with_flags

# The test sets only earlier times, so a later one comes from the clock.
CLOCK_TIME_NS = 1_600_000_000 * 10**9


def describe_attributes(attributes):
    is_directory = stat.S_ISDIR(attributes.st_mode)
    return {
        "mode": stat.filemode(attributes.st_mode),
        "owner": (attributes.st_uid, attributes.st_gid),
        "link_count": attributes.st_nlink,
        "size_bytes": None if is_directory else attributes.st_size,
        "device_number": attributes.st_rdev,
        "mtime_ns": min(attributes.st_mtime_ns, CLOCK_TIME_NS),
    }


def describe_data(data):
    return len(data), hashlib.sha256(data).hexdigest()[:16]


def make_data(size_bytes, seed):
    return random.Random(seed).randbytes(size_bytes)


def get_attributes(files, path, follows_symlink):
    return describe_attributes(os.stat(path, follow_symlinks=follows_symlink))


def check_access(files, path, mask):
    return os.access(path, mask, effective_ids=True)


def list_directory(files, path):
    return sorted((entry.name, entry.is_dir(follow_symlinks=False)) for entry in os.scandir(path))


def read_symlink(files, path):
    return os.readlink(path)


def make_directory(files, path, mode):
    os.mkdir(path, mode)


def make_node(files, path, mode, device_number):
    os.mknod(path, mode, device_number)


def make_symlink(files, target, path):
    os.symlink(target, path)


def make_link(files, source, target):
    os.link(source, target, follow_symlinks=False)


def unlink_file(files, path):
    os.unlink(path)


def remove_directory(files, path):
    os.rmdir(path)


def rename_path(files, source, target, flags):
    rename_with_flags(source, target, flags)


def change_mode(files, path, mode):
    os.chmod(path, mode)


def change_owner(files, path, user_id, group_id):
    os.chown(path, user_id, group_id, follow_symlinks=False)


def set_times(files, path, time_ns):
    """`time_ns` is None for the current time."""
    times = {} if time_ns is None else {"ns": (time_ns, time_ns)}
    os.utime(path, **times, follow_symlinks=False)


def truncate_path(files, path, size_bytes):
    os.truncate(path, size_bytes)


def set_extended_attribute(files, path, name, value, flags):
    os.setxattr(path, name, value, flags, follow_symlinks=False)


def remove_extended_attribute(files, path, name):
    os.removexattr(path, name, follow_symlinks=False)


def get_extended_attributes(files, path):
    names = os.listxattr(path, follow_symlinks=False)
    return {
        name: os.getxattr(path, name, follow_symlinks=False)
        for name in sorted(names)
        if name != "security.selinux"  # Only some file systems are labeled.
    }


def open_file(files, handle, path, flags, mode):
    """Keeps the descriptor only for a regular file."""
    descriptor = os.open(path, flags | os.O_NONBLOCK, mode)
    attributes = os.fstat(descriptor)
    if stat.S_ISREG(attributes.st_mode):
        files[handle] = descriptor
    else:
        os.close(descriptor)
    return describe_attributes(attributes)


def close_file(files, handle):
    os.close(files.pop(handle))


def get_file_attributes(files, handle):
    return describe_attributes(os.fstat(files[handle]))


def read_data(files, handle, offset, size_bytes):
    return describe_data(os.pread(files[handle], size_bytes, offset))


def write_data(files, handle, offset, size_bytes, seed):
    return os.pwrite(files[handle], make_data(size_bytes, seed), offset)


def write_mapped_data(files, handle, offset, size_bytes, seed):
    file_bytes = os.fstat(files[handle]).st_size
    # A mapping keeps file capabilities only on ext4; see the differences in docs/posix.md.
    if offset < file_bytes and "security.capability" not in os.listxattr(files[handle]):
        with mmap.mmap(files[handle], 0) as mapping:
            data = make_data(min(size_bytes, file_bytes - offset), seed)
            mapping[offset : offset + len(data)] = data


def read_sparse_data(files, handle):
    """Skips the holes, whose granularity is up to the file system."""
    descriptor = files[handle]
    content = bytearray(os.lseek(descriptor, 0, os.SEEK_END))
    for begin, end in list_data_ranges(descriptor):
        content[begin:end] = os.pread(descriptor, end - begin, begin)
    os.pread(descriptor, 1, 0)  # Fails without read access, even if the file has only holes.
    return describe_data(content)


def truncate_file(files, handle, size_bytes):
    os.ftruncate(files[handle], size_bytes)


def allocate_file(files, handle, mode, offset, size_bytes):
    allocate_range(files[handle], mode, offset, size_bytes)


def sync_file(files, handle):
    os.fsync(files[handle])


def list_paths(directory="."):
    """Returns the paths below `directory`, in a fixed order."""
    paths = []
    for name, is_directory in list_directory({}, directory):
        paths.append(f"{directory}/{name}")
        paths += list_paths(paths[-1]) if is_directory else []
    return paths


def describe_tree(files):
    """Maps (path, field) to a value. Hard links name the first path of their inode."""
    tree = {}
    first_paths = {}
    for path in [".", *list_paths()]:
        attributes = os.lstat(path)
        tree[path] = describe_attributes(attributes)
        tree[path]["first_path"] = first_paths.setdefault(attributes.st_ino, path)
        tree[path]["extended_attributes"] = get_extended_attributes(files, path)
        if stat.S_ISLNK(attributes.st_mode):
            tree[path]["target"] = os.readlink(path)
        elif stat.S_ISREG(attributes.st_mode):
            with open(path, "rb") as file:
                tree[path]["data"] = describe_data(file.read())
    return {(path, name): value for path in tree for name, value in tree[path].items()}
