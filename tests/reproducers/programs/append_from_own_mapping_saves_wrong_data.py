"""An append whose buffer is a mapping of the same file saves other data than its buffer holds.

Trigger: mount 0 has a log open with O_RDWR, and has mapped more than its size. Mount 1 appends to
it. Mount 0 then appends a copy of the whole log from the mapping, with RWF_APPEND. One thread is
enough, and no fault is injected.
Expected: the log holds its previous content twice.
Control: mount 0 calls fstat before its append.
"""

import itertools
import mmap
import os

from support.files import PAGE_BYTES, read_file, write_file
from support.runner import IS_CONTROL, run_on_mounts


def list_runs(data):
    return [(chr(value), len(list(run))) for value, run in itertools.groupby(data)]


def run_case(mounts):
    content = b"a" * PAGE_BYTES + b"b" * PAGE_BYTES + b"c" * PAGE_BYTES
    write_file(f"{mounts[0]}/log", content)
    descriptor = os.open(f"{mounts[0]}/log", os.O_RDWR)
    mapping = mmap.mmap(descriptor, len(content), prot=mmap.PROT_READ)
    os.ftruncate(descriptor, PAGE_BYTES)
    write_file(f"{mounts[1]}/log", content[PAGE_BYTES:], "ab")
    if IS_CONTROL:
        os.fstat(descriptor)
    assert os.pwritev(descriptor, [mapping], 0, os.RWF_APPEND) == len(content)
    os.fsync(descriptor)
    return list_runs(2 * content), list_runs(read_file(f"{mounts[1]}/log"))


run_on_mounts(run_case)
