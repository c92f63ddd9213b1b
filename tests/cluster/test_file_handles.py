"""name_to_handle_at and open_by_handle_at."""

import ctypes
import errno
import os
import struct

import pytest
from harness import wait_until
from posix_support import needs_root
from system_calls import call_libc

MAX_HANDLE_BYTES = 128


@needs_root
@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="bug 90: no export support")
def test_a_handle_opens_a_file_that_another_mount_has_renamed(shared_cluster, directories):
    def get_inode_count():
        return shared_cluster.get_status(1)["kernel"]["inode_count"]

    (directories[0] / "old").touch()
    handle = ctypes.create_string_buffer(struct.pack("I", MAX_HANDLE_BYTES), 8 + MAX_HANDLE_BYTES)
    directory = os.open(directories[1], os.O_RDONLY)
    try:
        call_libc("name_to_handle_at", directory, b"old", handle, ctypes.byref(ctypes.c_int()), 0)
        inode_count = get_inode_count()
        (directories[0] / "old").rename(directories[0] / "new")
        wait_until(lambda: get_inode_count() < inode_count)
        os.close(call_libc("open_by_handle_at", directory, handle, os.O_RDONLY))
    except OSError as error:
        assert error.errno == errno.ESTALE
        pytest.fail("open_by_handle_at failed with ESTALE")
    finally:
        os.close(directory)
