"""Kernel caches never hide another mount's changes, and recalls never deadlock."""

import ctypes
import errno
import mmap
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress
from threading import Barrier, Event

import pytest
from harness import TIMEOUT_SECONDS, wait_until
from posix_support import (
    KERNEL_RELEASE,
    USER_ID,
    expect_errno,
    make_user_command,
    needs_root,
    run_as_user,
)


def run_concurrently(function, argument_lists):
    """Calls `function` on one thread per argument list, and returns the results."""
    with ThreadPoolExecutor(len(argument_lists)) as pool:
        futures = [pool.submit(function, *arguments) for arguments in argument_lists]
        return [future.result(TIMEOUT_SECONDS) for future in futures]


def test_cached_absence_and_presence_are_recalled(directories):
    for writer, reader in [directories, directories[::-1]] * 3:
        assert not (reader / "file").exists()
        assert os.listdir(reader) == []
        (writer / "file").touch()
        assert (reader / "file").exists()
        assert os.listdir(reader) == ["file"]
        (writer / "file").unlink()


def test_cached_pages_are_recalled_although_size_and_mtime_are_equal(reader_directories):
    first, second = (path / "file" for path in reader_directories)
    first.touch()
    with open(second, "rb", buffering=0) as reader:
        for content in (b"a" * 100_000, b"b" * 100_000, b"c" * 100_000):
            first.write_bytes(content)
            os.utime(first, (1, 1))
            assert os.pread(reader.fileno(), 200_000, 0) == content


def test_replaced_file_stays_readable_on_the_mount_that_has_it_open(reader_directories):
    content = os.urandom(300_000)
    (reader_directories[0] / "file").write_bytes(content)
    with open(reader_directories[1] / "file", "rb") as reader:
        (reader_directories[0] / "new").write_text("new")
        (reader_directories[0] / "new").rename(reader_directories[0] / "file")
        assert (reader_directories[1] / "file").read_text() == "new"
        assert os.fstat(reader.fileno()).st_nlink == 0
        assert reader.read() == content


def test_kernel_forgets_files_that_another_mount_removed(shared_cluster, directories):
    def get_inode_count():
        return shared_cluster.get_status(1)["kernel"]["inode_count"]

    for index in range(50):
        (directories[0] / str(index)).touch()
    # The kernel could reclaim an unused inode before it is counted.
    descriptors = [os.open(directories[1] / str(index), os.O_PATH) for index in range(50)]
    inode_count = get_inode_count()
    for descriptor in descriptors:
        os.close(descriptor)
    for index in range(50):
        (directories[0] / str(index)).unlink()
    wait_until(lambda: get_inode_count() <= inode_count - 50)


def test_getcwd_survives_the_recall_of_its_entry(reader_directories, monkeypatch):
    (reader_directories[0] / "work").mkdir()
    monkeypatch.chdir(reader_directories[1] / "work")
    (reader_directories[0] / "work").rename(reader_directories[0] / "moved")
    (reader_directories[0] / "moved").rename(reader_directories[0] / "work")
    assert os.getcwd() == str(reader_directories[1] / "work")


@pytest.mark.parametrize("is_in_use", [False, True])
def test_moved_directory_is_found_while_a_rename_is_blocked(start_cluster, is_in_use):
    cluster = start_cluster(servers=1, edges=0, mounts=3, rtt="10ms")
    mover, observer, blocker = cluster.mounts
    for name in ("old/moved", "new", "source", "target"):
        (mover / name).mkdir(parents=True)
    inode_number = (observer / "old/moved").stat().st_ino
    descriptor = os.open(observer / ("old/moved" if is_in_use else "new"), os.O_RDONLY)
    (mover / "old/moved").rename(mover / "new/moved")
    (blocker / "source/file").touch()
    assert (observer / "source/file").exists() and (blocker / "source/file").exists()
    assert (observer / "new").stat() and not (observer / "target/file").exists()
    with ThreadPoolExecutor(2) as pool:
        cluster.signal_node("mount-2", signal.SIGSTOP)
        try:
            pool.submit((observer / "source/file").rename, observer / "target/file")
            wait_until(lambda: cluster.get_status(1)["blocked_operation_count"] > 0)
            lookup = pool.submit((observer / "new/moved").stat)
            wait([lookup], timeout=1)
        finally:
            cluster.signal_node("mount-2", signal.SIGCONT)
    assert lookup.result().st_ino == inode_number
    os.close(descriptor)


@needs_root
def test_repeated_walk_stays_on_the_mount_and_within_the_rights_of_its_caller(start_cluster):
    cluster = start_cluster(servers=1, edges=0, mounts=3, rtt="1ms")
    mover, observer, other_mount = cluster.mounts
    depth = 20
    private_path = "second/private" + "/child" * depth
    for name in ("old/first", f"old/{private_path}", "new"):
        (mover / name).mkdir(parents=True)
    (mover / "old/second/private").chmod(0o700)
    (mover / "old/first/link").symlink_to(other_mount / "absent")
    with ExitStack() as stack:
        for name in ("first", "second"):
            stack.callback(os.close, os.open(observer / "old" / name, os.O_RDONLY))
            (mover / "old" / name).rename(mover / "new" / name)
        name_count = cluster.get_status(2)["kernel"]["name_count"]
        assert (observer / "new/first/link").is_symlink()
        assert "Permission denied" in run_as_user(observer, f"stat new/{private_path}").stderr
        time.sleep(1)  # The daemon's walk can follow the return of the call.
        assert cluster.get_status(1)["kernel"]["inode_count"] < depth
        assert cluster.get_status(2)["kernel"]["name_count"] == name_count


RENAME_FOR_EVER = """
import os
while True:
    os.rename("first/file", "second/file")
    os.rename("second/file", "first/file")
"""


def start_renamers(stack, directory, renamer_count):
    """Starts processes that keep taking the kernel's rename lock until `stack` is closed."""
    for index in range(renamer_count):
        for name in ("first/file", "second"):
            (directory / f"private-{index}" / name).mkdir(parents=True)
        command = [sys.executable, "-Ic", RENAME_FOR_EVER]
        renamer = subprocess.Popen(command, cwd=directory / f"private-{index}")
        stack.enter_context(renamer)
        stack.callback(renamer.kill)


@pytest.mark.parametrize("call", ["stat", "open", "relative_open", "symlink", "rename"])
def test_path_with_many_moved_directories_is_found_beside_other_renames(directories, call):
    mover, observer = directories
    with ExitStack() as stack:
        start_renamers(stack, observer, 2)
        root_descriptor = os.open(observer, os.O_RDONLY)
        stack.callback(os.close, root_descriptor)
        for index in range(2):
            path = f"new-{index}"
            (mover / path).mkdir()
            for name in "abcdef":
                old_path = f"old-{index}/{name}"
                (mover / old_path).mkdir(parents=True)
                descriptor = os.open(observer / old_path, os.O_RDONLY)
                stack.callback(os.close, descriptor)
                path += f"/{name}"
                (mover / old_path).rename(mover / path)
            if call == "open":
                os.close(os.open(observer / path, os.O_RDONLY))
            elif call == "relative_open":
                os.close(os.open(path, os.O_RDONLY, dir_fd=root_descriptor))
            elif call == "symlink":
                (observer / f"link-{index}").symlink_to(path)
                os.close(os.open(observer / f"link-{index}", os.O_RDONLY))
            elif call == "rename":
                (observer / path).rename(observer / f"renamed-{index}")
                path = f"renamed-{index}"
            assert (observer / path).stat().st_ino == os.fstat(descriptor).st_ino


@pytest.mark.parametrize("renamer_count", [1, 3])
def test_moved_directory_in_use_is_found_beside_other_renames(directories, renamer_count):
    mover, observer = directories
    (mover / "new").mkdir()
    with ExitStack() as stack:
        start_renamers(stack, observer, renamer_count)
        for index in range(8):
            (mover / f"old/{index}").mkdir(parents=True)
            descriptor = os.open(observer / f"old/{index}", os.O_RDONLY)
            stack.callback(os.close, descriptor)
            (mover / f"old/{index}").rename(mover / f"new/{index}")
            assert (observer / f"new/{index}").stat().st_ino == os.fstat(descriptor).st_ino
            assert os.stat("..", dir_fd=descriptor).st_ino == (observer / "new").stat().st_ino


def test_parent_is_current_after_each_of_several_equal_stat_calls(directories):
    """The calls have equal registers, so the daemon cannot tell them from a restart."""
    mover, observer = directories
    path, status = (ctypes.create_string_buffer(4096) for _ in range(2))
    (mover / "new").mkdir()
    with ExitStack() as stack:
        start_renamers(stack, observer, 3)
        for index in range(4):
            (mover / f"old/{index}").mkdir(parents=True)
            descriptor = os.open(observer / f"old/{index}", os.O_RDONLY)
            stack.callback(os.close, descriptor)
            (mover / f"old/{index}").rename(mover / f"new/{index}")
            path.value = bytes(observer / f"new/{index}")
            assert ctypes.CDLL(None).statx(0, path, 0, 0xFFF, status, 0) == 0
            assert os.stat("..", dir_fd=descriptor).st_ino == (observer / "new").stat().st_ino


@needs_root
@pytest.mark.parametrize("is_directory", [False, True])
def test_bind_mount_survives_the_recall_of_its_entry(directories, tmp_path, is_directory):
    for path in (tmp_path / "source", directories[0] / "target"):
        path.mkdir() if is_directory else path.touch()
    subprocess.run(["mount", "--bind", tmp_path / "source", directories[1] / "target"], check=True)
    try:
        (directories[0] / "target").rename(directories[0] / "moved")
        (directories[0] / "moved").rename(directories[0] / "target")
        (directories[0] / "target").chmod(0o700)
        assert (directories[1] / "target").samefile(tmp_path / "source")
    finally:
        subprocess.run(["umount", directories[1] / "target"], check=False)


def test_moved_directory_is_found_while_a_rename_waits_for_the_lookup(start_cluster):
    """The rename holds the kernel's rename lock, and the old dentry is in use a little longer."""
    cluster = start_cluster(servers=1, edges=0, rtt="10ms")
    mover, observer = cluster.mounts
    for name in ("old/moved", "new", "source/file"):
        (mover / name).mkdir(parents=True)
    descriptor = os.open(observer / "old/moved", os.O_RDONLY)
    (mover / "old/moved").rename(mover / "new/moved")
    (observer / "source/file").rename(observer / "new/file")
    (observer / "new/file").rename(observer / "source/file")
    (mover / "new/moved").chmod(0o700)
    parent_descriptor = os.open(observer / "new", os.O_RDONLY)
    assert (observer / "source/file").stat()
    with ThreadPoolExecutor(2) as pool:
        cluster.signal_node("mount-0", signal.SIGSTOP)
        try:
            lookup = pool.submit(os.stat, "moved", dir_fd=parent_descriptor)
            wait_until(lambda: cluster.get_status(1)["blocked_operation_count"] > 0)
            rename = pool.submit((observer / "source/file").rename, observer / "new/file")
            wait([rename], timeout=0.2)
        finally:
            cluster.signal_node("mount-0", signal.SIGCONT)
        wait([lookup], timeout=0.15)
        os.close(descriptor)
    os.close(parent_descriptor)
    assert lookup.result().st_mode & 0o777 == 0o700
    rename.result()


@needs_root
def test_tightened_mode_applies_at_once(reader_directories):
    (reader_directories[0] / "child").mkdir()
    (reader_directories[0] / "child" / "file").write_text("public")
    assert run_as_user(reader_directories[1], "cat child/file").stdout == "public"
    (reader_directories[0] / "child").chmod(0o700)
    assert "Permission denied" in run_as_user(reader_directories[1], "cat child/file").stderr


@needs_root
def test_new_owner_may_change_the_mode_at_once(directories):
    (directories[0] / "file").touch()
    os.chown(directories[1] / "file", USER_ID, -1)
    # The chmod program would refresh the attributes with a stat.
    command = "python3 -c 'import os; os.chmod(\"file\", 0o600)'"
    assert run_as_user(directories[0], command).stderr == ""


@needs_root
def test_new_owner_may_change_the_group_through_a_descriptor(directories):
    (directories[0] / "file").touch()
    with open(directories[1] / "file", "rb") as file:
        os.chown(directories[0] / "file", USER_ID, USER_ID)
        os.seteuid(USER_ID)
        try:
            os.fchown(file.fileno(), -1, os.getegid())
        finally:
            os.seteuid(0)
    assert (directories[0] / "file").stat().st_gid == os.getegid()


@needs_root
def test_empty_chown_of_a_set_id_file_needs_its_owner(directories):
    directory = directories[0]
    (directory / "file").touch()
    (directory / "file").chmod(0o4777)
    command = "python3 -c 'import os; os.chown(\"file\", -1, -1)'"
    assert "Operation not permitted" in run_as_user(directory, command).stderr
    assert (directory / "file").stat().st_mode & 0o7777 == 0o4777
    assert run_as_user(directory, "echo data >> file").stderr == ""
    assert (directory / "file").stat().st_mode & 0o7777 == 0o777


@needs_root
def test_former_owner_cannot_change_the_mode_through_a_descriptor(directories):
    (directories[0] / "file").touch(0o600)
    os.chown(directories[0] / "file", USER_ID, USER_ID)
    descriptor = os.open(directories[1] / "file", os.O_RDONLY)
    os.chown(directories[0] / "file", 0, 0)
    # This mount gets its leases back without a refresh of the kernel's attributes.
    os.setxattr(descriptor, "security.test", b"")
    os.seteuid(USER_ID)
    try:
        with expect_errno(errno.EPERM):
            os.fchmod(descriptor, 0o666)
    finally:
        os.seteuid(0)
        os.close(descriptor)


@pytest.mark.thread_sanitizer
def test_store_to_a_mapping_is_written_back_on_recall(directories):
    (directories[0] / "file").write_bytes(bytes(8192))
    with open(directories[0] / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[4096:4101] = b"dirty"
        assert (directories[1] / "file").read_bytes()[4096:4101] == b"dirty"
        with open(directories[1] / "file", "r+b") as other:
            other.write(b"other")
        assert mapping[:5] == b"other"


@pytest.mark.parametrize("access_mode", [os.O_WRONLY, os.O_RDWR])
def test_appends_of_two_mounts_do_not_overwrite_each_other(directories, access_mode):
    def append_records(directory, letter):
        descriptor = os.open(directory / "log", access_mode | os.O_APPEND | os.O_CREAT)
        for index in range(40):
            os.write(descriptor, f"{letter}{index:02}\n".encode().rjust(1000))
        os.close(descriptor)

    run_concurrently(append_records, list(zip(directories, "ab", strict=True)))
    for directory in directories:
        records = (directory / "log").read_text().split()
        assert sorted(records) == [f"{letter}{index:02}" for letter in "ab" for index in range(40)]


@pytest.mark.skipif(KERNEL_RELEASE < (6, 9), reason="the kernel has no RWF_NOAPPEND")
def test_write_that_overrides_the_append_flag_keeps_its_offset(directories):
    no_append_flag = 0x20
    (directories[0] / "file").write_bytes(b"....")
    with open(directories[1] / "file", "ab", buffering=0) as file:
        os.pwritev(file.fileno(), [b"A"], 1, no_append_flag)
        os.truncate(directories[0] / "file", 2)
        file.write(b"B")
        assert os.fstat(file.fileno()).st_size == 3
        file.write(b"C")
    assert (directories[0] / "file").read_bytes() == b".ABC"


@pytest.mark.parametrize("create", [os.mkdir, lambda path: open(path, "x").close()])
def test_exactly_one_caller_creates_a_name_that_all_cached_as_absent(directories, create):
    barrier = Barrier(6, timeout=TIMEOUT_SECONDS)

    def race_for_name(directory):
        assert not (directory / "name").exists()
        barrier.wait()
        try:
            create(directory / "name")
        except FileExistsError:
            return False
        finally:
            assert (directory / "name").exists()
        return True

    for index in range(10):
        (directories[0] / str(index)).mkdir()
        results = run_concurrently(race_for_name, [[path / str(index)] for path in directories] * 3)
        assert results.count(True) == 1


@pytest.mark.thread_sanitizer
def test_contended_names_cause_no_deadlock_and_no_unexpected_error(directories):
    def mutate_directory(directory, thread_name):
        for index in range(15):
            (directory / thread_name).write_text(thread_name)
            (directory / thread_name).rename(directory / "target")
            with suppress(FileNotFoundError):
                assert (directory / "target").read_text().startswith("thread")
            with suppress(FileExistsError):
                (directory / "lock").mkdir()
                (directory / "lock").rmdir()
            with suppress(FileNotFoundError):
                (directory / "target").unlink()
            (directory / f"{thread_name}-{index}").touch()
            assert f"{thread_name}-{index}" in os.listdir(directory)

    run_concurrently(mutate_directory, [(directories[i % 2], f"thread{i}") for i in range(6)])
    expected = sorted(f"thread{i}-{index}" for i in range(6) for index in range(15))
    assert [sorted(os.listdir(path)) for path in directories] == [expected, expected]


@pytest.mark.thread_sanitizer
def test_busy_reader_never_sees_a_state_older_than_a_completed_write(directories):
    """The other threads keep requests in flight, and directory and page locks held."""
    writer, reader = directories
    (writer / "data").write_bytes(bytes(200_000))
    is_finished = Event()

    def disturb_reader(action):
        while not is_finished.is_set():
            action()

    def check_rounds():
        try:
            for index in range(1, 20):
                assert not (reader / str(index)).exists()
                with open(writer / "data", "r+b", buffering=0) as file:
                    file.write(bytes([index]) * 200_000)
                assert set((reader / "data").read_bytes()) == {index}
                (writer / str(index)).touch()
                assert (reader / str(index)).exists()
                assert str(index) in os.listdir(reader)
        finally:
            is_finished.set()

    actions = [
        (reader / "data").read_bytes,
        lambda: os.listdir(reader),
        lambda: [(reader / str(index)).exists() for index in range(20)],
        lambda: ((reader / "own").mkdir(), (reader / "own").rmdir()),
    ]
    run_concurrently(
        lambda function, *arguments: function(*arguments),
        [[check_rounds], *([disturb_reader, action] for action in actions)],
    )


def run_until_finished(write, read):
    """Calls `read` repeatedly while `write` runs, and returns the set of its results."""
    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(write)
        results = set()
        while not writer.done():
            results.add(read())
        writer.result()
    return results


def test_read_that_races_with_a_truncation_returns_no_zeros(reader_directories):
    (reader_directories[0] / "file").touch()
    with (
        open(reader_directories[0] / "file", "r+b") as writer,
        open(reader_directories[1] / "file") as reader,
    ):

        def write_and_truncate():
            for _ in range(80):
                os.pwrite(writer.fileno(), b"x" * 4096, 0)
                time.sleep(0.03)
                writer.truncate(0)
                time.sleep(0.03)

        def read_uncached():
            os.fstat(reader.fileno())
            os.posix_fadvise(reader.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            return os.pread(reader.fileno(), 4, 0)

        assert run_until_finished(write_and_truncate, read_uncached) == {b"", b"xxxx"}


def test_read_covers_every_append_that_completed_before_it(reader_directories):
    with open(reader_directories[0] / "file", "ab", buffering=0) as writer:
        written_sizes = [0]

        def append_records():
            for _ in range(150):
                written_sizes.append(written_sizes[-1] + writer.write(b"record"))
                time.sleep(0.005)

        def count_missing_bytes():
            expected_size = written_sizes[-1]
            return max(0, expected_size - len(os.pread(reader.fileno(), 4096, 0)))

        with open(reader_directories[1] / "file") as reader:
            assert run_until_finished(append_records, count_missing_bytes) == {0}


# Reads through old descriptors until the secret appears, and then tries to get at it anew.
SECRET_READER = """
import os
descriptor = os.open("directory/file", os.O_RDONLY)
print(flush=True)
while os.pread(descriptor, 6, 0) != b"secret":
    os.stat("directory")
try:
    print(open("directory/file").read())
except PermissionError:
    print("denied")
"""


@needs_root
@pytest.mark.parametrize("protected_path", ["directory", "directory/file"])
def test_open_fails_once_data_written_after_a_chmod_is_visible(reader_directories, protected_path):
    for index in range(20):
        writer, reader = (path / str(index) for path in reader_directories)
        (writer / "directory").mkdir(parents=True)
        descriptor = os.open(writer / "directory/file", os.O_RDWR | os.O_CREAT, 0o644)
        os.pwrite(descriptor, b"public", 0)
        command = make_user_command("/usr/bin/python3", "-Ic", SECRET_READER)
        with subprocess.Popen(command, cwd=reader, stdout=subprocess.PIPE, text=True) as process:
            process.stdout.readline()
            for pause_seconds in (0, 0.002, 0.01, 0):
                (writer / protected_path).chmod(0o700)
                os.pwrite(descriptor, b"secret", 0)
                time.sleep(pause_seconds)
            assert process.stdout.read() == "denied\n"
        os.close(descriptor)


def test_second_make_does_nothing_on_either_mount(directories):
    (directories[0] / "Makefile").write_text("output: input\n\tcp input output\n")
    (directories[0] / "input").write_text("text")
    subprocess.run(["make", "-s"], cwd=directories[0], check=True)
    assert [subprocess.call(["make", "-q"], cwd=path) for path in directories] == [0, 0]
