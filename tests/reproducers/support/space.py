"""Workloads that use up the space of a file system."""

import collections
import concurrent.futures
import errno
import os
import shutil

from support.files import BLOCK_BYTES, MIB


def write_concurrently(descriptors, thread_count, chunk_bytes, chunk_count):
    """Writes and closes each descriptor. Returns the number of files for each outcome."""

    def write_file(descriptor):
        try:
            for _ in range(chunk_count):
                os.write(descriptor, bytes(chunk_bytes))
            return "success"
        except OSError as error:
            return errno.errorcode[error.errno]
        finally:
            os.close(descriptor)

    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        return dict(collections.Counter(executor.map(write_file, descriptors)))


def format_usage(path):
    usage = shutil.disk_usage(path)
    return " ".join(f"{name}={size // MIB} MiB" for name, size in usage._asdict().items())


def list_block_ranges(begin_offset, end_offset, step_bytes=BLOCK_BYTES):
    return [(offset, BLOCK_BYTES) for offset in range(begin_offset, end_offset, step_bytes)]


def write_ranges(descriptor, ranges):
    """Returns the number of bytes that were written before ENOSPC."""
    written_bytes = 0
    try:
        for offset, size_bytes in ranges:
            written_bytes += os.pwrite(descriptor, os.urandom(size_bytes), offset)
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
    return written_bytes


def fill_file_system(cluster):
    for index in range(3):
        with open(cluster.get_path(1, f"filler-{index}"), "wb") as file:
            if write_ranges(file.fileno(), list_block_ranges(0, 128 * MIB)) == 128 * MIB:
                raise RuntimeError("128 MiB did not fill the file system")
        cluster.flush_mount(1)
