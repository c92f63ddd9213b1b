"""The first write into a range that `fallocate` has reserved fails with ENOSPC.

Trigger: the range includes bytes that are not stored but that the status does not list as a hole:
header:  write 100 bytes, ftruncate to 1 MiB, fallocate the whole file   growth:  write 100 bytes,
then fallocate 1 MiB in two steps   sparse:  write one byte in each 256 KiB of 32 MiB, which gives
128 holes, fallocate the whole file Other files then fill the file system, and each reserved file is
written once, in order. The mount has cached each file, so overwriting its stored bytes needs no
space.
Expected: all three writes succeed. --control calls fallocate first, instead of ftruncate.
"""

import errno
import os

from support.cluster import start_cluster
from support.files import KIB, MIB
from support.processes import run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer

FILE_SIZES = {"header": MIB, "growth": MIB, "sparse": 32 * MIB}


def reserve_file(descriptor, name, is_control):
    size_bytes = FILE_SIZES[name]
    if is_control:
        os.posix_fallocate(descriptor, 0, size_bytes)
    os.pwrite(descriptor, b"h" * 100, 0)
    if name == "growth":
        os.posix_fallocate(descriptor, 0, size_bytes // 2)
    elif not is_control:
        os.ftruncate(descriptor, size_bytes)
    if name == "sparse":
        for offset in range(0, size_bytes, 256 * KIB):
            os.pwrite(descriptor, b"s", offset)
    os.posix_fallocate(descriptor, 0, size_bytes)


def write_until_full(descriptor, offset, end_offset, chunk_bytes):
    """Returns the offset at which a write failed with ENOSPC, or `end_offset`."""
    try:
        while offset < end_offset:
            offset += os.pwrite(
                descriptor, os.urandom(min(chunk_bytes, end_offset - offset)), offset
            )
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
    return offset


def run_case():
    with start_cluster(
        "--servers=3", "--mounts=1", "--rtt=4ms", "--capacity=64MiB", "-o", "busy_poll=0"
    ) as cluster:
        mount_path = cluster.get_mount_path(0)
        descriptors = {
            name: os.open(mount_path / name, os.O_CREAT | os.O_RDWR)
            for name in [*FILE_SIZES, "filler"]
        }
        for name in FILE_SIZES:
            reserve_file(descriptors[name], name, IS_CONTROL)
        unwritten_bytes = {}
        filler_offset = 0
        for name, size_bytes in FILE_SIZES.items():
            run_epochfs("flush", mount_path)
            for chunk_bytes in (MIB, 64 * KIB, 4 * KIB):
                filler_offset = write_until_full(
                    descriptors["filler"], filler_offset, 128 * MIB, chunk_bytes
                )
            unwritten_bytes[name] = size_bytes - write_until_full(
                descriptors[name], 0, size_bytes, 64 * KIB
            )
        for descriptor in descriptors.values():
            os.close(descriptor)
        return Outcome(
            not any(unwritten_bytes.values()),
            f"expected no ENOSPC within the reserved ranges; got unwritten_bytes={unwritten_bytes}",
        )


run_reproducer(run_case)
