"""Which descriptors save at their close, although they cannot write."""

import ctypes
import os
from uuid import uuid4

import pytest
from posix_support import needs_root
from test_callers import holding_cluster, is_saved

__all__ = ["holding_cluster"]

AT_FDCWD = -100
AT_EMPTY_PATH = 0x1000
LIBC = ctypes.CDLL(None)


def change_owner(descriptor, path):
    return LIBC.fchownat(descriptor, b"", 1, 1, AT_EMPTY_PATH)


def add_link(descriptor, path):
    return LIBC.linkat(descriptor, b"", AT_FDCWD, bytes(path.with_suffix(".link")), AT_EMPTY_PATH)


@needs_root
@pytest.mark.parametrize("flags", [os.O_PATH, os.O_RDONLY, os.O_WRONLY])
@pytest.mark.parametrize("change_file", [change_owner, add_link])
def test_a_change_with_an_empty_path_is_saved_by_the_close(holding_cluster, flags, change_file):
    path = holding_cluster.mounts[0] / uuid4().hex
    path.touch()
    descriptor = os.open(path, flags)
    assert change_file(descriptor, path) == 0
    os.close(descriptor)
    assert is_saved(holding_cluster)


def test_a_truncating_open_after_many_reads_is_saved_by_its_close(holding_cluster):
    path = holding_cluster.mounts[0] / uuid4().hex
    path.write_text("data")
    for flags in [0] * 10 + [os.O_TRUNC]:
        os.close(os.open(path, os.O_RDONLY | flags))
    assert is_saved(holding_cluster)
