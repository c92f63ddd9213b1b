"""Calls that trust the kernel's cached size or mode still see another mount's changes."""

import ctypes
import fcntl
import mmap
import os
import select
import struct
import subprocess
import sys
import termios
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from posix_support import make_user_command, needs_root


def copy_with_sendfile(source, output, offset):
    return os.sendfile(output, source, offset, 1 << 20)


def copy_with_copy_file_range(source, output, offset):
    return os.copy_file_range(source, output, 1 << 20, offset)


def copy_with_splice(source, output, offset):
    read_end, write_end = os.pipe()
    with open(read_end, "rb", buffering=0) as pipe, open(write_end, "wb"):
        size = os.splice(source, write_end, 1 << 16, offset)
        return size and os.write(output, pipe.read(size))


def copy_to_end(copy, source, output_path, offset):
    with open(output_path, "wb") as output:
        while size := copy(source.fileno(), output.fileno(), offset):
            offset += size
    return output_path.read_bytes()


@pytest.mark.parametrize("copy", [copy_with_sendfile, copy_with_copy_file_range, copy_with_splice])
def test_copy_follows_the_size_that_another_mount_set(directories, copy):
    content = os.urandom(400_000)
    (directories[0] / "file").write_bytes(content[:5000])
    with open(directories[1] / "file", "rb", buffering=0) as source:
        source.read()
        for size, offset in [(6000, 5000), (400_000, 300_000), (70_000, 0), (100, 200_000)]:
            (directories[0] / "file").write_bytes(content[:size])
            copied = copy_to_end(copy, source, directories[1] / "copy", offset)
            assert copied == content[offset:size]


@pytest.mark.parametrize("mode", ["rb", "r+b"])
def test_copy_continues_past_the_old_size(directories, mode):
    content = os.urandom(300_000)
    (directories[0] / "file").write_bytes(content[:8192])
    with open(directories[1] / "file", mode, buffering=0) as source:
        (directories[0] / "file").write_bytes(content)
        assert copy_to_end(copy_with_sendfile, source, directories[1] / "copy", 0) == content


@pytest.mark.parametrize("copy", [copy_with_sendfile, copy_with_copy_file_range, copy_with_splice])
def test_copy_from_the_old_end_finds_a_committed_extension(start_cluster, copy):
    # On a shared cluster, request_count would include prefetches of other tests' directories.
    cluster = start_cluster(rtt="10ms")
    directories = cluster.mounts
    (directories[0] / "file").write_bytes(b"old")
    with (
        open(directories[1] / "file", "rb", buffering=0) as source,
        open(directories[0] / "file", "ab", buffering=0) as writer,
    ):

        def count_unread_bytes():
            return struct.unpack("i", fcntl.ioctl(source, termios.FIONREAD, bytes(4)))[0]

        assert source.read() == b"old"
        writer.write(b"new")
        assert count_unread_bytes() == 3
        request_count = cluster.get_status(0)["leases"]["request_count"]
        writer.write(b"er")
        assert count_unread_bytes() == 5
        assert cluster.get_status(0)["leases"]["request_count"] == request_count
        assert copy_to_end(copy, source, directories[1] / "copy", 3) == b"newer"


def test_an_idle_recalled_file_causes_no_request(start_cluster):
    cluster = start_cluster(servers=1, edges=0, rtt="1ms")
    (cluster.mounts[0] / "file").write_bytes(b"old")
    with open(cluster.mounts[1] / "file", "rb"):
        (cluster.mounts[0] / "file").write_bytes(b"newer")
        request_count = cluster.get_status(1)["leases"]["request_count"]
        time.sleep(2.5)
        assert cluster.get_status(1)["leases"]["request_count"] == request_count


def test_open_file_has_the_size_that_another_mount_set(directories):
    (directories[0] / "file").touch()
    with open(directories[1] / "file", "rb", buffering=0) as source:

        def append_nothing():
            with open(directories[1] / "file", "ab", buffering=0) as appender:
                return appender.tell()

        for size, get_size in enumerate(
            [
                lambda: os.fstat(source.fileno()).st_size,
                lambda: source.seek(0, os.SEEK_END),
                lambda: len(os.pread(source.fileno(), 100, 0)),
                append_nothing,
            ],
            start=1,
        ):
            (directories[0] / "file").write_bytes(b"x" * size)
            assert get_size() == size


def test_mapping_without_a_descriptor_covers_an_extension(reader_directories):
    """Python's mmap module refuses to map beyond the end of the file."""
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    content = os.urandom(200_000)
    (reader_directories[0] / "file").write_bytes(content[:100])
    with open(reader_directories[1] / "file", "rb") as file:
        address = ctypes.c_void_p(
            libc.mmap(None, len(content), mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), 0)
        )
    try:
        (reader_directories[0] / "file").write_bytes(content)
        # A fault in a system call gives EFAULT instead of SIGBUS.
        with open(os.memfd_create("copy"), "r+b") as copy:
            tail_address = ctypes.c_void_p(address.value + 150_000)
            assert libc.write(copy.fileno(), tail_address, 50_000) == 50_000
            assert os.pread(copy.fileno(), 50_000, 0) == content[150_000:]
    finally:
        libc.munmap(address, len(content))


# Answers each input line with the result of access. The second thread refills the kernel's cache,
# whose invalidation overtakes a GETATTR.
ACCESS_CHECKER = """
import os, sys, threading
descriptor = os.open("object", os.O_RDONLY)
output = os.open(os.devnull, os.O_WRONLY)
def fill_cache(is_directory):
    while True:
        os.listdir(descriptor) if is_directory else os.sendfile(output, descriptor, 0, 1)
threading.Thread(target=fill_cache, args=[os.path.isdir("object")], daemon=True).start()
for line in sys.stdin:
    print(os.access("object", os.R_OK), flush=True)
"""


@needs_root
@pytest.mark.parametrize("is_directory", [False, True])
def test_access_follows_a_chmod_while_the_object_keeps_changing(reader_directories, is_directory):
    path = reader_directories[0] / "object"
    path.mkdir() if is_directory else path.write_bytes(bytes(1 << 20))
    command = make_user_command("/usr/bin/python3", "-Ic", ACCESS_CHECKER)
    with subprocess.Popen(
        command, cwd=reader_directories[1], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    ) as checker:
        for mode, expected in [(0o755, b"True\n"), (0o711, b"False\n")] * 8:
            path.chmod(mode)
            checker.stdin.write(b"\n")
            while not select.select([checker.stdout], [], [], 0.001)[0]:
                path.chmod(mode)
                os.utime(path)
            assert checker.stdout.readline() == expected


# Exceeds its share of the CPU, so that it runs again only long after the reply to its LOOKUP.
STARVED_CALLER = """
import os, sys, time
print(flush=True)
sys.stdin.readline()
os.nice(19)
end_time = time.thread_time() + 0.002
while time.thread_time() < end_time:
    pass
os.stat(sys.argv[1])
"""


def test_reply_that_a_starved_caller_applies_late_does_not_stay_cached(reader_directories):
    pin_command = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
    for index in range(4):
        writer, reader = (path / f"{index}/file" for path in reader_directories)
        writer.parent.mkdir()
        writer.write_bytes(b"old")
        reader.parent.stat()
        command = [*pin_command, sys.executable, "-Ic", STARVED_CALLER, reader]
        with ExitStack() as stack:
            caller = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            stack.enter_context(caller).stdout.readline()
            for _ in range(12):
                busy = subprocess.Popen([*pin_command, "sh", "-c", "while :; do :; done"])
                stack.enter_context(busy)
                stack.callback(busy.kill)
            caller.stdin.close()
            wait_channel = Path(f"/proc/{caller.pid}/wchan")
            while caller.poll() is None and wait_channel.read_text() != "request_wait_answer":
                time.sleep(0.001)
            time.sleep(0.2)
            writer.write_bytes(b"old and new")
        assert reader.stat().st_size == len(b"old and new")


# Keeps sending GETATTR, and applies each reply late if another process needs its CPU.
SLOW_STAT_CALLER = """
import ctypes, os, sys
AT_FDCWD, AT_STATX_FORCE_SYNC, STATX_BASIC_STATS = -100, 0x2000, 0x7FF
statx, buffer = ctypes.CDLL(None).statx, ctypes.create_string_buffer(256)
print(flush=True)
while True:
    statx(AT_FDCWD, os.fsencode(sys.argv[1]), AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, buffer)
"""


@pytest.mark.parametrize(
    "change_directory",
    [
        lambda path, index: (path / str(index)).mkdir(),
        lambda path, index: os.setxattr(path, "user.index", b"%d" % index),
    ],
    ids=["mkdir", "setxattr"],
)
def test_late_reply_does_not_hide_a_change_by_the_same_mount(directories, change_directory):
    path = directories[0]
    pin_command = ["taskset", "-c", str(max(os.sched_getaffinity(0))), "chrt", "--batch", "0"]
    command = [*pin_command, sys.executable, "-Ic", SLOW_STAT_CALLER, path]
    with ExitStack() as stack:
        caller = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        stack.callback(caller.kill)
        caller.stdout.readline()
        busy = subprocess.Popen([*pin_command, "sh", "-c", "while :; do :; done"])
        stack.enter_context(busy)
        stack.callback(busy.kill)
        stale_count = 0
        for index in range(1000):
            previous_time_ns = path.stat().st_ctime_ns
            time.sleep(0.001)
            change_directory(path, index)
            time.sleep(0.001)
            if path.stat().st_ctime_ns <= previous_time_ns:
                assert path.stat().st_ctime_ns > previous_time_ns  # A late reply would stay cached.
                stale_count += 1
                assert stale_count == 1
    if stale_count:
        pytest.xfail("bug 537: one stat returned an old change time")
