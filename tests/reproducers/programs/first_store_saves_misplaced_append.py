"""A first store to a mapping saves a running append over another mount's saved record.

Trigger: an io_submit appends through the page cache at an outdated size. It has copied one page,
and waits for the rest of its buffer. Meanwhile a new mapping stores to that page, which is written
back. With --recall, the other mount then reads the file before the append continues.
Expected: the other mount's record has no byte of the append. After the recall, it has the store,
or fsync fails. With --exact, the mapping shows that record, and the store stays in it.
With --earlier-page, the store is below the old size, and must be saved even after the recall.
Control: the mapping only loads from the page.
"""

import mmap
import os
import signal
import sys
from ctypes import c_long

from support.cluster import start_cluster
from support.files import LIBC, PAGE_BYTES, get_outcome, write_file
from support.misplaced_appends import BlockedAppend
from support.runner import IS_CONTROL, run_reproducer

WRITE_AND_WAIT = 7  # All flags of sync_file_range.


def save_record(descriptor):
    os.pwrite(descriptor, b"r" * PAGE_BYTES, PAGE_BYTES)
    os.fsync(descriptor)


def run_case():
    with start_cluster("--servers=1", "--mounts=3", "--rtt=60ms") as cluster:
        write_file(cluster.get_path(1, "file"), b"x" * PAGE_BYTES)
        append = BlockedAppend(cluster, b"w" * 2 * PAGE_BYTES, save_record, PAGE_BYTES)
        mapping = mmap.mmap(append.descriptor, 2 * PAGE_BYTES)
        mapping.madvise(mmap.MADV_RANDOM)
        loaded_byte = mapping[PAGE_BYTES : PAGE_BYTES + 1]
        if not IS_CONTROL:
            mapping[0 if "--earlier-page" in sys.argv else PAGE_BYTES] = ord("s")
        assert LIBC.sync_file_range(append.descriptor, c_long(0), c_long(0), WRITE_AND_WAIT) == 0
        if "--recall" in sys.argv:
            os.pread(append.remote_descriptor, 1, 0)
        cluster.send_signal("mount-2", signal.SIGCONT)
        outcomes = (append.outcome.result(), get_outcome(os.fsync, append.descriptor))
        content = os.pread(append.remote_descriptor, 4 * PAGE_BYTES, PAGE_BYTES)
        intact_bytes = content.count(b"r", 1, PAGE_BYTES)
        if "--earlier-page" in sys.argv:
            return (b"s", "ok"), (os.pread(append.remote_descriptor, 1, 0), outcomes[1])
        if "--exact" in sys.argv:
            return (b"r", b"s"), (loaded_byte, content[:1])
        if "--recall" in sys.argv:
            is_store_handled = IS_CONTROL or content.startswith(b"s") or outcomes[1] == "EIO"
            return (PAGE_BYTES - 1, True), (intact_bytes, is_store_handled)
        expected = (PAGE_BYTES - 1, ("ok", "ok"), 3 * PAGE_BYTES, int(not IS_CONTROL))
        return expected, (intact_bytes, outcomes, len(content), content.count(b"s"))


run_reproducer(run_case)
