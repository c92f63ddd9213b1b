"""On a full file system a mapped store is accepted and then discarded.

Trigger: on a full file system, a program reads a page in a hole and then stores to it.
Expected: each store raises SIGBUS or is saved, and another program can still delete a file.
Control: the program does not read the page first.
With --new-mapping the program maps the file only after that read.
With --read-only it expects the read of a mapped hole to succeed, and makes no store.
"""

import errno
import mmap
import os
import sys

from support.files import MIB, get_outcome, write_file
from support.processes import flush_mount
from support.runner import IS_CONTROL, run_on_mounts

STORE_COUNT = 20


def fill_file_system(mount):
    for index in range(3):
        with open(f"{mount}/filler-{index}", "wb", buffering=0) as file:
            try:
                for _ in range(2048):
                    file.write(os.urandom(MIB // 16))
                raise RuntimeError("128 MiB did not fill the file system")
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
        flush_mount(mount)


def read_through_cache(descriptor, size_bytes, offset):
    return os.pread(os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY), size_bytes, offset)


def try_store(descriptor, mapping, offset, reads_first):
    """Returns whether the store was accepted. A child makes it, because it may raise SIGBUS."""
    is_accepted = mmap.mmap(-1, 1)
    if (pid := os.fork()) == 0:
        # The read of a mapped hole may be refused. Any other error counts as a lost store.
        if not reads_first or get_outcome(read_through_cache, descriptor, 1, offset) in (
            "ok",
            "ENOSPC",
        ):
            (mapping or mmap.mmap(descriptor, 0))[offset] = 1
        is_accepted[0] = 1
        os._exit(0)
    os.waitpid(pid, 0)
    return is_accepted[0] == 1


def run_case(mounts):
    write_file(f"{mounts[0]}/sparse", b"")
    os.truncate(f"{mounts[0]}/sparse", STORE_COUNT * MIB)
    fill_file_system(mounts[0])
    descriptor = os.open(f"{mounts[0]}/sparse", os.O_RDWR)
    mapping = None if "--new-mapping" in sys.argv else mmap.mmap(descriptor, 0)
    if "--read-only" in sys.argv:
        offsets = range(MIB - 1, STORE_COUNT * MIB, MIB)
        return {"ok"}, {
            get_outcome(read_through_cache, descriptor, 1, offset) for offset in offsets
        }
    accepted_offsets = []
    actual = {"fsync": "ok"}
    for offset in range(0, STORE_COUNT * MIB, MIB):
        if actual["fsync"] == "ok" and try_store(descriptor, mapping, offset, not IS_CONTROL):
            accepted_offsets.append(offset)
            actual["fsync"] = get_outcome(os.fsync, descriptor)
    actual["unlink of another file"] = get_outcome(os.unlink, f"{mounts[0]}/filler-0")
    with open(f"{mounts[1]}/sparse", "rb") as file:
        actual["lost_store_count"] = sum(
            os.pread(file.fileno(), 1, offset) != b"\1" for offset in accepted_offsets
        )
    return {"fsync": "ok", "unlink of another file": "ok", "lost_store_count": 0}, actual


run_on_mounts(run_case, ["--capacity", "32MiB"])
