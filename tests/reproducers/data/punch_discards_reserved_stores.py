"""On a full file system, punching one block of a preallocated file discards the mapped stores to
its other blocks, and the mount refuses all mutations until `epochfs recover`.


Trigger: fallocate 4 MiB, and write the first 4 KiB of each 64 KiB block. Another mount fills the
file system. Map the file, store to all blocks but the last, and punch the last block. The other
mount appends until ENOSPC again. Then call msync. No page is filled by `read` or by a read-only
mapping. The control omits the punch.

Expected: msync succeeds, the other mount reads the stores, and the mount still accepts a chmod.
"""

import contextlib
import errno
import mmap
import os

from support.cluster import start_cluster
from support.files import (
    BLOCK_BYTES,
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    KIB,
    MIB,
    allocate_range,
    read_file,
)
from support.runner import IS_CONTROL, Outcome, run_reproducer
from support.space import fill_file_system, list_block_ranges, write_ranges

FILE_BYTES = 4 * MIB
STORED_BYTES = FILE_BYTES - BLOCK_BYTES


def describe_call(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "success"


def run_case():
    content = os.urandom(STORED_BYTES)
    with start_cluster(
        "--servers=1", "--shards=1", "--rtt=2ms", "--capacity=32MiB", "-o", "busy_poll=0"
    ) as cluster:
        path = cluster.get_path(0, "mapped")
        with open(path, "wb") as file:
            allocate_range(file.fileno(), 0, 0, FILE_BYTES)
            for offset in range(0, FILE_BYTES, BLOCK_BYTES):
                os.pwrite(file.fileno(), os.urandom(4 * KIB), offset)
        cluster.flush_mount(0)
        fill_file_system(cluster)
        descriptor = os.open(path, os.O_RDWR)
        with mmap.mmap(descriptor, FILE_BYTES) as mapping:
            mapping[:STORED_BYTES] = content
            if not IS_CONTROL:
                allocate_range(
                    descriptor,
                    FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE,
                    STORED_BYTES,
                    BLOCK_BYTES,
                )
            with open(cluster.get_path(1, "filler-0"), "ab") as file:
                write_ranges(file.fileno(), list_block_ranges(0, 2 * FILE_BYTES))
            save_result = describe_call(mapping.flush)
        with contextlib.suppress(OSError):
            os.close(descriptor)
        chmod_result = describe_call(os.chmod, cluster.get_path(0, "filler-0"), 0o600)
        saved = read_file(cluster.get_path(1, "mapped"))
    lost_page_count = sum(
        saved[offset : offset + 4 * KIB] != content[offset : offset + 4 * KIB]
        for offset in range(0, STORED_BYTES, 4 * KIB)
    )
    return Outcome(
        (save_result, chmod_result, lost_page_count) == ("success", "success", 0),
        "expected msync=success chmod=success lost_page_count=0; "
        f"got msync={save_result} chmod={chmod_result} lost_page_count={lost_page_count}",
    )


run_reproducer(run_case)
