"""An open directory that another mount has removed."""

import errno
import os

from posix_support import expect_errno
from system_calls import read_entries


def test_getdents_of_a_removed_directory_fails(directories):
    (directories[0] / "removed").mkdir()
    descriptor = os.open(directories[1] / "removed", os.O_RDONLY)
    try:
        (directories[0] / "removed").rmdir()
        with expect_errno(errno.ENOENT):
            read_entries(descriptor)
    finally:
        os.close(descriptor)
