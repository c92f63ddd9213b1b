"""The size limits in docs/guarantees.md are reached, and are not exceeded."""

import errno
import os

from posix_support import expect_errno

MAX_SYMLINK_TARGET_BYTES = 4095
MAX_LINK_COUNT = 65000
MAX_FILE_BYTES = 2**63 - 1


def test_longest_symlink_target_is_read_back(directories):
    writer, reader = directories
    target = "t" * MAX_SYMLINK_TARGET_BYTES
    os.symlink(target, writer / "link")
    with expect_errno(errno.ENAMETOOLONG):
        os.symlink(target + "t", writer / "longer")
    assert os.readlink(reader / "link") == target


def test_link_beyond_the_largest_count_fails(directories):
    writer, reader = directories
    (writer / "0").touch()
    for index in range(1, MAX_LINK_COUNT):
        os.link(writer / "0", writer / str(index))
    for directory in (writer, reader):
        with expect_errno(errno.EMLINK):
            os.link(directory / "0", directory / "extra")
        assert (directory / "0").stat().st_nlink == MAX_LINK_COUNT


def test_last_byte_of_the_largest_file_is_read_back(directories):
    writer, reader = directories
    with open(writer / "file", "wb", 0) as file:
        assert os.pwrite(file.fileno(), b"x", MAX_FILE_BYTES - 1) == 1
    with open(reader / "file", "rb", 0) as file:
        assert os.fstat(file.fileno()).st_size == MAX_FILE_BYTES
        assert os.pread(file.fileno(), 2, MAX_FILE_BYTES - 2) == b"\0x"
