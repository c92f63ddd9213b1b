"""System calls on one mount behave as on a local file system."""

import errno
import mmap
import os
import random
import shutil
import socket
import stat
import subprocess
import sys

import pytest
from posix_support import FILE_CAPABILITY, USER_ID, expect_errno, needs_root, run_as_user
from system_calls import (
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    RENAME_EXCHANGE,
    RENAME_NOREPLACE,
    allocate_range,
    rename_with_flags,
)


@pytest.fixture
def directory(directories):
    return directories[0]


@pytest.mark.parametrize("size", [0, 1, 1024, 1025, 65536, 65537, 5_000_001])
def test_file_content_is_read_back_on_both_mounts(directories, size):
    content = random.Random(size).randbytes(size)
    (directories[0] / "file").write_bytes(content)
    assert [(path / "file").read_bytes() == content for path in directories] == [True, True]


def test_holes_read_as_zeros_beyond_4_gib(directories):
    with open(directories[0] / "sparse", "wb") as file:
        file.write(b"head-removed")
        file.truncate(4)
        file.seek(5 << 30)
        file.write(b"tail")
    with open(directories[1] / "sparse", "rb") as file:
        assert file.read(8) == b"head\0\0\0\0"
        file.seek(-6, os.SEEK_END)
        assert file.read() == b"\0\0tail"


def test_directory_errors_are_the_usual_ones(directory):
    (directory / "full" / "child").mkdir(parents=True)
    (directory / "file").touch()
    with expect_errno(errno.ENOTEMPTY):
        (directory / "full").rmdir()
    with expect_errno(errno.EEXIST):
        (directory / "full").mkdir()
    with expect_errno(errno.EISDIR):
        (directory / "file").rename(directory / "full")
    with expect_errno(errno.EINVAL):
        (directory / "full").rename(directory / "full" / "child" / "cycle")
    with expect_errno(errno.ENAMETOOLONG):
        (directory / ("n" * 256)).touch()
    with expect_errno(errno.ENOENT):
        (directory / "absent").unlink()


def test_names_may_contain_any_bytes(directories):
    names = [b"\xff\xfe", b"a\nb", b" ", b"n" * 255]
    for name in names:
        os.mkdir(os.path.join(bytes(directories[0]), name))
    assert sorted(os.listdir(bytes(directories[1]))) == sorted(names)


def test_link_counts_follow_links_and_subdirectories(directory):
    (directory / "a").write_text("shared")
    os.link(directory / "a", directory / "b")
    (directory / "child").mkdir()
    assert (directory / "a").stat().st_nlink == 2
    assert (directory / "a").stat().st_ino == (directory / "b").stat().st_ino
    assert directory.stat().st_nlink == 3
    (directory / "a").unlink()
    assert (directory / "b").stat().st_nlink == 1
    assert (directory / "b").read_text() == "shared"


def test_special_files_keep_their_type(directories):
    os.symlink("some/target", directories[0] / "symlink")
    os.mkfifo(directories[0] / "fifo")
    descriptor = os.open(directories[0], os.O_RDONLY)
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(f"/proc/self/fd/{descriptor}/socket")
    os.close(descriptor)
    assert os.readlink(directories[1] / "symlink") == "some/target"
    assert (directories[1] / "symlink").lstat().st_size == len("some/target")
    assert (directories[1] / "fifo").is_fifo()
    assert (directories[1] / "socket").is_socket()


def test_rename_flags(directory):
    (directory / "a").write_text("A")
    (directory / "b").mkdir()
    with expect_errno(errno.EEXIST):
        rename_with_flags(directory / "a", directory / "b", RENAME_NOREPLACE)
    rename_with_flags(directory / "a", directory / "b", RENAME_EXCHANGE)
    assert (directory / "a").is_dir()
    assert (directory / "b").read_text() == "A"


def test_unlinked_file_stays_usable_while_open(directory):
    with open(directory / "file", "w+b", buffering=0) as file:
        (directory / "file").unlink()
        file.write(b"still here")
        assert os.pread(file.fileno(), 20, 0) == b"still here"
        assert os.fstat(file.fileno()).st_nlink == 0
        assert os.listdir(directory) == []


def test_listing_is_complete_while_entries_are_removed(directory):
    names = {f"file-{index}" for index in range(3000)}
    for name in names:
        os.mknod(directory / name)
    listed = []
    for entry in os.scandir(directory):
        listed.append(entry.name)
        os.unlink(entry)
    assert sorted(listed) == sorted(names)


def test_listing_has_new_entries_although_an_earlier_listing_ends_meanwhile(directory):
    old_names = [f"old-{index}" for index in range(3000)]
    new_names = [f"new-{index}" for index in range(20)]
    for name in old_names:
        os.mknod(directory / name)
    with os.scandir(directory) as earlier:
        for _ in old_names:
            next(earlier)
        for name in new_names:
            os.mknod(directory / name)
        with os.scandir(directory) as later:
            entries = [next(later)]
            list(earlier)
            entries += later
    assert sorted(entry.name for entry in entries) == sorted(old_names + new_names)


def test_times_keep_nanoseconds(directories):
    (directories[0] / "file").touch()
    os.utime(directories[0] / "file", ns=(-1_000_000_001, 1_234_567_890_123_456_789))
    attributes = (directories[1] / "file").stat()
    assert attributes.st_atime_ns == -1_000_000_001
    assert attributes.st_mtime_ns == 1_234_567_890_123_456_789


def test_truncating_open_of_empty_file_advances_mtime(directory):
    (directory / "file").touch()
    os.utime(directory / "file", (1, 1))
    (directory / "file").write_bytes(b"")
    assert (directory / "file").stat().st_mtime > 1


def test_extended_attributes(directories):
    first, second = (path / "file" for path in directories)
    first.touch()
    os.setxattr(first, "user.color", b"\0red")
    os.setxattr(first, "user.empty", b"")
    with expect_errno(errno.EEXIST):
        os.setxattr(first, "user.color", b"", os.XATTR_CREATE)
    assert os.listxattr(second) == ["user.color", "user.empty"]
    assert os.getxattr(second, "user.color") == b"\0red"
    os.removexattr(second, "user.color")
    with expect_errno(errno.ENODATA):
        os.getxattr(first, "user.color")
    with expect_errno(errno.ENODATA):
        os.removexattr(first, "user.color")


def test_fallocate_extends_and_punches(directory):
    with open(directory / "file", "w+b", buffering=0) as file:
        file.write(b"abcdef")
        os.posix_fallocate(file.fileno(), 0, 8)
        allocate_range(file.fileno(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 1, 2)
    assert (directory / "file").read_bytes() == b"a\0\0def\0\0"


def test_shared_mapping_is_coherent_with_read_and_write(directory):
    (directory / "file").write_bytes(bytes(10_000))
    with open(directory / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[5000:5003] = b"map"
        os.pwrite(file.fileno(), b"write", 0)
        assert mapping[:5] == b"write"
        assert os.pread(file.fileno(), 3, 5000) == b"map"
    assert (directory / "file").read_bytes() == b"write" + bytes(4995) + b"map" + bytes(4997)


def test_program_runs_from_another_mount(directories):
    shutil.copy(shutil.which("echo"), directories[0] / "echo")
    assert subprocess.check_output([directories[1] / "echo", "hello"]) == b"hello\n"


def test_statfs_reports_capacity(directory):
    usage = os.statvfs(directory)
    assert 0 < usage.f_bavail <= usage.f_blocks
    assert 0 < usage.f_ffree <= usage.f_files
    assert usage.f_namemax == 255


@needs_root
def test_other_user_is_bound_by_modes(directory):
    directory.chmod(0o1777)
    (directory / "secret").touch(0o600)
    assert "Permission denied" in run_as_user(directory, "cat secret").stderr
    assert "Operation not permitted" in run_as_user(directory, "rm -f secret").stderr
    assert run_as_user(directory, "umask 027; echo > own").returncode == 0
    attributes = (directory / "own").stat()
    assert (attributes.st_uid, stat.S_IMODE(attributes.st_mode)) == (USER_ID, 0o640)


@needs_root
@pytest.mark.parametrize(
    "command",
    ["echo x >> file", "echo x 1<> file", ": > file", "truncate -s 1 file", "fallocate -l 9 file"],
)
def test_change_by_other_user_clears_set_id_bits(directories, command):
    (directories[0] / "file").write_text("program")
    (directories[0] / "file").chmod(0o6777)
    assert run_as_user(directories[0], command).returncode == 0
    assert [stat.S_IMODE((path / "file").stat().st_mode) for path in directories] == [0o777, 0o777]


@needs_root
def test_fallocate_through_an_inherited_descriptor_clears_set_id_bits(directory):
    (directory / "file").touch(0o600)
    (directory / "file").chmod(0o6600)
    with open(directory / "file", "wb") as file:
        command = [sys.executable, "-c", "import os; os.posix_fallocate(1, 0, 9)"]
        subprocess.run(command, stdout=file, user=USER_ID, group=USER_ID, extra_groups=[])
    attributes = (directory / "file").stat()
    assert (attributes.st_size, stat.S_IMODE(attributes.st_mode)) == (9, 0o600)


@needs_root
@pytest.mark.parametrize(
    "command", ["echo x >> file", "echo x 1<> file", ": > file", "fallocate -l 9 file"]
)
def test_change_of_content_removes_file_capabilities(directories, command):
    (directories[0] / "file").write_text("program")
    os.setxattr(directories[0] / "file", "security.capability", FILE_CAPABILITY)
    subprocess.run(command, shell=True, cwd=directories[1], check=True)
    assert os.listxattr(directories[0] / "file") == []


@needs_root
def test_root_keeps_set_id_bits_on_write_but_not_on_chown(directory):
    (directory / "file").touch()
    (directory / "file").chmod(0o6755)
    (directory / "file").write_text("program")
    assert stat.S_IMODE((directory / "file").stat().st_mode) == 0o6755
    os.chown(directory / "file", USER_ID, -1)
    assert stat.S_IMODE((directory / "file").stat().st_mode) == 0o755


def run_command(*arguments):
    return subprocess.check_output(arguments, text=True)


def get_acl(path):
    return run_command(
        "getfacl", "--omit-header", "--numeric", "--no-effective", "-p", path
    ).split()


@needs_root
def test_acl_is_enforced_on_another_mount_and_follows_chmod(directories):
    path = directories[0] / "file"
    path.write_text("secret")
    path.chmod(0o640)
    assert "Permission denied" in run_as_user(directories[1], "cat file").stderr
    run_command("setfacl", "-m", f"u:{USER_ID}:r", path)
    assert run_as_user(directories[1], "cat file").stdout == "secret"
    path.chmod(0o620)
    assert "Permission denied" in run_as_user(directories[1], "cat file").stderr
    assert get_acl(directories[1] / "file") == [
        "user::rw-",
        f"user:{USER_ID}:r--",
        "group::r--",
        "mask::-w-",
        "other::---",
    ]


def test_acl_that_equals_a_mode_is_not_stored(directory):
    (directory / "file").touch()
    run_command("setfacl", "-m", f"u:{USER_ID}:r", directory / "file")
    run_command("setfacl", "--set", "u::rwx,g::r,o::x", directory / "file")
    assert stat.S_IMODE((directory / "file").stat().st_mode) == 0o741
    assert os.listxattr(directory / "file") == []


def test_default_acl_is_inherited_and_replaces_the_umask(directories):
    script = f"umask 077; : > masked; setfacl -d --set u::7,u:{USER_ID}:7,g::5,o::5 .; "
    subprocess.run(
        ["sh", "-ec", script + "mkdir child; : > child/file"], cwd=directories[0], check=True
    )
    names = ("masked", "child", "child/file")
    modes = [stat.S_IMODE((directories[1] / name).stat().st_mode) for name in names]
    assert modes == [0o600, 0o775, 0o664]
    assert f"user:{USER_ID}:rwx" in get_acl(directories[1] / "child" / "file")


def test_write_only_descriptor_is_coherent_with_a_mapping(directory):
    (directory / "file").write_bytes(bytes(8192))
    writer = os.open(directory / "file", os.O_WRONLY)
    with open(directory / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        for index in range(20):
            mapping[index] = 1
            os.pwrite(writer, b"\2", 100 + index)
            assert (mapping[index], mapping[100 + index]) == (1, 2)
    os.close(writer)


def test_overwrite_that_restores_mtime_is_read_back(directory):
    for content in (b"a" * 8192, b"b" * 8192):
        descriptor = os.open(directory / "file", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, content)
        os.utime(descriptor, (1, 1))
        os.close(descriptor)
        assert (directory / "file").read_bytes() == content


@needs_root
def test_root_keeps_set_id_bits_when_a_write_removes_capabilities(directory):
    path = directory / "file"
    path.touch()
    path.chmod(0o4755)
    os.setxattr(path, "security.capability", b"\0\0\0\2\1" + bytes(15))
    with open(path, "r+b") as file:
        file.write(b"program")
    assert stat.S_IMODE(path.stat().st_mode) == 0o4755
    os.chown(path, -1, -1)
    assert stat.S_IMODE(path.stat().st_mode) == 0o755


def test_statfs_covers_a_flush_although_it_was_just_called(shared_cluster, directory):
    shared_cluster.flush(0)
    free_count = os.statvfs(directory).f_ffree
    (directory / "file").touch()
    shared_cluster.flush(0)
    assert os.statvfs(directory).f_ffree == free_count - 1
