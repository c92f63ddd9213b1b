"""An open directory that another mount has removed."""

import errno
import os
import re

import pytest
from posix_support import expect_errno, needs_root, run_as_user
from system_calls import read_entries


@pytest.fixture
def descriptor(directories):
    (directories[0] / "tree/removed").mkdir(mode=0o755, parents=True)
    descriptor = os.open(directories[1] / "tree/removed", os.O_RDONLY)
    (directories[0] / "tree/removed").rmdir()
    yield descriptor
    os.close(descriptor)


def test_getdents_of_a_removed_directory_fails(descriptor):
    with expect_errno(errno.ENOENT):
        read_entries(descriptor)


def test_a_rename_into_a_removed_descendant_finds_no_directory(directories, descriptor):
    with expect_errno(errno.ENOENT):
        os.rename(directories[1] / "tree", "target", dst_dir_fd=descriptor)
    os.rename("../../tree", "../../renamed", src_dir_fd=descriptor, dst_dir_fd=descriptor)
    assert os.listdir(directories[0]) == ["renamed"]


@needs_root
@pytest.mark.parametrize("command", ["mkdir entry", ": > entry", "ln -s target entry"])
def test_a_removed_directory_is_absent_for_a_user_who_may_not_write(descriptor, command):
    result = run_as_user(f"/proc/{os.getpid()}/fd/{descriptor}", command)
    assert re.search("No such file|nonexistent", result.stderr)
