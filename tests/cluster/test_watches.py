"""A change returns only once the kernels that use it without a request have it."""

import ctypes
import errno
import fcntl
import os
import signal
import struct
import subprocess
import termios
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from harness import TIMEOUT_SECONDS, is_daemon_stopped, wait_until
from posix_support import USER_ID, needs_root

RENAME_EXCHANGE = 2


@contextmanager
def pause_mount(cluster, name):
    pid = cluster.get_pid(name)
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: is_daemon_stopped(pid))
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


@contextmanager
def open_descriptor(path, flags=os.O_RDONLY):
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def get_kernel_size(descriptor):
    """Sends no request."""
    unread_bytes = struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0]
    return unread_bytes + os.lseek(descriptor, 0, os.SEEK_CUR)


def get_kernel_path(descriptor):
    return os.readlink(f"/proc/self/fd/{descriptor}")


def get_probe_count(cluster, mount_index, name):
    return cluster.get_status(mount_index)["probes"].get(name, 0)


def call_as_user(function, *arguments):
    """Returns the errno of the call, or 0."""
    if (pid := os.fork()) == 0:
        try:
            os.seteuid(USER_ID)
            function(*arguments)
            os._exit(0)
        except OSError as error:
            os._exit(error.errno)
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_WRONLY, os.O_RDWR])
def test_each_resize_reaches_the_other_kernel(directories, flags):
    (directories[0] / "file").write_bytes(b"old")
    with (
        open_descriptor(directories[1] / "file", flags) as watcher,
        open_descriptor(directories[0] / "file", os.O_RDWR) as writer,
    ):
        for size, resize in [
            (6, lambda: os.pwrite(writer, b"new", 3)),
            (9000, lambda: os.ftruncate(writer, 9000)),
            (70_000, lambda: os.posix_fallocate(writer, 0, 70_000)),
            (65_536, lambda: os.ftruncate(writer, 65_536)),
            (0, lambda: (directories[0] / "file").write_bytes(b"")),
            (3 << 20, lambda: os.pwrite(writer, bytes(3 << 20), 0)),
        ]:
            resize()
            assert get_kernel_size(watcher) == size


def test_concurrent_appenders_end_with_the_whole_size(directories):
    (directories[0] / "file").touch()
    with ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        descriptors = [
            stack.enter_context(open_descriptor(directory / "file", os.O_WRONLY | os.O_APPEND))
            for directory in directories
        ]
        for round_count in range(1, 11):
            list(pool.map(os.write, descriptors, [b"a", b"b"], timeout=TIMEOUT_SECONDS))
            assert list(map(get_kernel_size, descriptors)) == [2 * round_count] * 2


def test_appends_are_local_again_after_the_last_close(start_cluster):
    cluster = start_cluster(rtt="2ms")

    def count_waiting_appends():
        start_count = get_probe_count(cluster, 0, "client.resize_waits_for_watchers")
        os.write(writer, b"x")
        return get_probe_count(cluster, 0, "client.resize_waits_for_watchers") - start_count

    with open_descriptor(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT) as writer:
        (cluster.mounts[1] / "file").stat()
        assert count_waiting_appends() == 0
        with open_descriptor(cluster.mounts[1] / "file"):
            assert count_waiting_appends() == 1
        wait_until(lambda: count_waiting_appends() == 0)


def test_a_paused_watcher_delays_one_append_and_watches_again(start_cluster):
    cluster = start_cluster(rtt="2ms", lease="4s")
    (cluster.mounts[0] / "file").touch()
    with (
        open_descriptor(cluster.mounts[1] / "file") as watcher,
        open_descriptor(cluster.mounts[0] / "file", os.O_WRONLY) as writer,
    ):
        os.write(writer, b"x")
        with pause_mount(cluster, "mount-1"):
            start_time = time.monotonic()
            for _ in range(100):
                os.write(writer, b"x")
            assert time.monotonic() - start_time < 60
        wait_until(lambda: get_kernel_size(watcher) == 101)
        os.write(writer, b"x")
        assert get_kernel_size(watcher) == 102


@needs_root
@pytest.mark.parametrize("create_object", [os.mkdir, os.mknod, os.mkfifo])
def test_each_chown_reaches_the_other_kernel(directories, create_object):
    create_object(directories[0] / "object")
    with open_descriptor(directories[1] / "object", os.O_RDONLY | os.O_NONBLOCK) as watcher:
        os.chown(directories[0] / "object", USER_ID + 1, -1)
        os.chown(directories[0] / "object", USER_ID, -1)
        assert call_as_user(os.fchmod, watcher, 0o700) == 0
        os.chown(directories[0] / "object", 0, -1)
        assert call_as_user(os.fchmod, watcher, 0o777) == errno.EPERM


def test_each_rename_reaches_the_other_kernel(directories):
    (directories[0] / "first" / "child").mkdir(parents=True)
    with open_descriptor(directories[1] / "first" / "child", os.O_PATH) as watcher:
        (directories[0] / "new" / "parent").mkdir(parents=True)
        paths = ["first", "second", "new/parent/second", "new/third", "first"]
        for source, target in zip(paths, paths[1:]):
            (directories[0] / source).rename(directories[0] / target)
            assert get_kernel_path(watcher) == str(directories[1] / target / "child")


def test_two_mounts_move_directories_that_the_other_watches(directories):
    for name in ("a/0", "a/1", "b"):
        (directories[0] / name).mkdir(parents=True)
    subprocess.run(["ls", "-lR", *directories], check=True, stdout=subprocess.DEVNULL)

    def move_directory(index):
        for source, target in ["ab", "ba"] * 3:
            os.rename(*(f"{directories[index]}/{parent}/{index}" for parent in (source, target)))

    start_time = time.monotonic()
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(move_directory, range(2)))
    assert time.monotonic() - start_time < 30  # Each deadlock would last 18 s.
    for directory in directories:
        assert sorted(os.listdir(directory / "a")) == ["0", "1"]


def expect_bug(number):
    return pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason=f"bug {number}")


def test_paths_follow_a_move_during_an_expired_session(start_cluster):
    cluster = start_cluster(rtt="2ms", lease="4s")
    for name in ("old/build", "new/marker"):
        (cluster.mounts[0] / name).mkdir(parents=True)
    with open_descriptor(cluster.mounts[1] / "old/build", os.O_PATH) as watcher:
        with pause_mount(cluster, "mount-1"):
            (cluster.mounts[0] / "old/build").rename(cluster.mounts[0] / "new/build")
        os.stat("../marker", dir_fd=watcher)
        assert get_kernel_path(watcher) == str(cluster.mounts[1] / "new/build")


@pytest.mark.parametrize(
    "flags",
    [os.O_RDONLY, os.O_RDWR | os.O_APPEND, os.O_RDWR],
)
def test_a_truncation_within_a_page_reaches_the_other_kernel(directories, flags):
    (directories[0] / "file").write_bytes(bytes(100))
    with open_descriptor(directories[1] / "file", flags) as watcher:
        os.pread(watcher, 1, 0)
        for size in range(90, 80, -1):
            os.truncate(directories[0] / "file", size)
            first_size = get_kernel_size(watcher)
            wait_until(lambda: get_kernel_size(watcher) == size)
            if first_size != size and flags == os.O_RDWR:
                pytest.xfail(f"bug 52: FIONREAD is {first_size} instead of {size}")
            assert first_size == size


def test_a_truncation_keeps_the_link_count_of_the_other_kernel(directories):
    """With a count of 1, a waiting unlink of one name would make link(2) fail for the other."""
    (directories[0] / "file").write_bytes(bytes(100))
    os.link(directories[0] / "file", directories[0] / "link")
    with open_descriptor(directories[1] / "file") as watcher:
        os.truncate(directories[0] / "file", 0)
        command = ["stat", "--cached=always", "--format=%h", "-"]
        assert int(subprocess.check_output(command, stdin=watcher)) == 2


@needs_root
@expect_bug(81)
def test_a_chown_reaches_a_file_that_has_only_an_o_path_descriptor(directories):
    (directories[0] / "file").touch()
    with open_descriptor(directories[1] / "file", os.O_PATH) as descriptor:
        os.chown(directories[0] / "file", USER_ID, -1)
        error_number = call_as_user(os.chmod, f"/proc/self/fd/{descriptor}", 0o600)
    if error_number == errno.EPERM:
        pytest.fail("chmod refuses the new owner")
    assert error_number == 0


@needs_root
def test_an_exchange_of_directories_keeps_the_mounts_beneath_them(directories, tmp_path):
    (tmp_path / "marker").touch()
    for name in "ab":
        (directories[0] / name / "output").mkdir(parents=True)
    script = """
        mount --bind "$1" a/output && mount --bind "$1" b/output && echo && read line &&
        ls a/output b/output"""
    command = ["unshare", "--mount", "sh", "-c", script, "sh", tmp_path]
    with subprocess.Popen(
        command, cwd=directories[1], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as process:
        assert process.stdout.readline() == b"\n"
        paths = [bytes(directories[0] / name) for name in "ab"]
        assert ctypes.CDLL(None).renameat2(-1, paths[0], -1, paths[1], RENAME_EXCHANGE) == 0
        output = process.communicate(b"\n", timeout=TIMEOUT_SECONDS)[0]
    assert process.returncode == 0
    assert output.count(b"marker") == 2


@contextmanager
def mount_tmpfs(path):
    """Yields a function that tells whether the mount, in a private namespace, still exists."""
    script = "mount -t tmpfs test_watches output && echo && read line"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(["unshare", "--mount", "sh", "-c", script], cwd=path, **pipes) as process:
        assert process.stdout.readline() == b"\n"
        yield lambda: "test_watches " in Path(f"/proc/{process.pid}/mounts").read_text()


@needs_root
@pytest.mark.parametrize("target", ["new", "parent/new"])
@pytest.mark.parametrize(
    "call",
    [os.stat, os.listdir, lambda path: (path / "file").touch(), os.statvfs],
    ids=["stat", "listdir", "touch", "statvfs"],
)
def test_a_use_of_the_old_name_during_a_rename_keeps_the_mounts(directories, call, target):
    for name in ("old/output", "parent"):
        (directories[0] / name).mkdir(parents=True)
    with mount_tmpfs(directories[1] / "old") as is_mounted, ThreadPoolExecutor(2) as pool:
        rename = pool.submit(os.rename, directories[0] / "old", directories[0] / target)
        error_numbers = set()

        def is_name_absent():
            try:
                call(directories[1] / "old")
            except OSError as error:
                error_numbers.add(error.errno)
            return errno.ENOENT in error_numbers

        def repeat_call():
            while not is_name_absent() and not rename.done():
                pass

        # In this thread, the call could have the registers of one that has already restarted.
        pool.submit(repeat_call).result(TIMEOUT_SECONDS)
        rename.result(TIMEOUT_SECONDS)
        wait_until(is_name_absent)
        assert error_numbers == {errno.ENOENT}
        assert is_mounted()


@needs_root
def test_two_rotations_on_one_path_during_an_expiry_keep_the_mounts(start_cluster):
    cluster = start_cluster(servers=1, shards=1, rtt="2ms", lease="4s")
    mover, watcher = cluster.mounts
    trees = "abcdefgh"
    names = [
        f"{tree}/{name}" for name in ("next/next", "current", "next/current") for tree in trees
    ]
    for name in names:
        (mover / name / "output").mkdir(parents=True)
    with ExitStack() as stack:
        mount_checks = [stack.enter_context(mount_tmpfs(watcher / name)) for name in names]
        descriptors = [
            stack.enter_context(open_descriptor(watcher / tree / "next/next", os.O_PATH))
            for tree in trees
        ]
        with pause_mount(cluster, "mount-1"):
            for tree in trees:
                for parent in (mover / tree / "next", mover / tree):
                    (parent / "current").rename(parent / "previous")
                    (parent / "next").rename(parent / "current")
        expected_paths = [f"{watcher}/{tree}/current/current" for tree in trees]
        wait_until(lambda: list(map(get_kernel_path, descriptors)) == expected_paths)
        assert [is_mounted() for is_mounted in mount_checks] == [True] * len(names)


@expect_bug(70)
def test_a_move_reaches_a_mount_whose_session_has_expired(start_cluster):
    cluster = start_cluster(servers=1, rtt="2ms", lease="4s")
    (cluster.mounts[0] / "old").mkdir()
    with open_descriptor(cluster.mounts[1] / "old", os.O_PATH) as watcher:
        with pause_mount(cluster, "mount-1"):
            (cluster.mounts[0] / "old").rename(cluster.mounts[0] / "new")
            first_path = get_kernel_path(watcher)
        wait_until(lambda: get_kernel_path(watcher) == str(cluster.mounts[1] / "new"))
    if first_path.endswith("old"):
        pytest.fail("the path was old until the next session")
