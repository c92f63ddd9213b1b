"""Calls whose effect on the kernel's pages or size precedes or follows their request."""

import ctypes
import errno
import mmap
import os
import signal
import struct
import subprocess
import sys
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from harness import TIMEOUT_SECONDS, is_process_stopped, wait_until
from posix_support import add_mount, expect_errno, needs_root
from test_callers import mount_in_pid_namespace

PAGE_BYTES = mmap.PAGESIZE
LIBC = ctypes.CDLL(None, use_errno=True)
SYS_IO_SETUP, SYS_IO_DESTROY, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 207, 208, 209
IOCB_CMD_PWRITE = 1

needs_x86_64 = pytest.mark.skipif(os.uname().machine != "x86_64", reason="uses call numbers")


@contextmanager
def pause_node(cluster, name):
    pid = cluster.get_pid(name)
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: is_process_stopped(pid))
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def wait_for_request(thread_id):
    wait_until(lambda: Path(f"/proc/{thread_id}/wchan").read_text() == "request_wait_answer")


def submit_write(file, data, offset, flags):
    context = ctypes.c_ulong()
    assert LIBC.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0
    buffer = ctypes.create_string_buffer(data, len(data))
    request, event = ctypes.create_string_buffer(64), ctypes.create_string_buffer(32)
    fields = (IOCB_CMD_PWRITE, 0, file.fileno(), ctypes.addressof(buffer), len(data), offset)
    struct.pack_into("QIIHhIQQq", request, 0, 0, 0, flags, *fields)
    count = ctypes.c_long(1)
    assert LIBC.syscall(SYS_IO_SUBMIT, context, count, ctypes.byref(ctypes.pointer(request))) == 1
    assert LIBC.syscall(SYS_IO_GETEVENTS, context, count, count, event, None) == 1
    LIBC.syscall(SYS_IO_DESTROY, context)
    if (result := struct.unpack_from("QQq", event)[2]) < 0:
        raise OSError(-result, os.strerror(-result))
    assert result == len(data)


@pytest.fixture
def outdated_file(directories):
    """A descriptor on mount 0 whose kernel has a size of 2. The file contains "..--"."""
    (directories[0] / "file").write_bytes(b"..")
    with open(os.open(directories[0] / "file", os.O_WRONLY), "wb", buffering=0) as file:
        (directories[1] / "file").write_bytes(b"..--")
        yield file


@needs_x86_64
@pytest.mark.parametrize(("flags", "expected"), [(0, b"..A-"), (os.RWF_APPEND, b"..--A")])
def test_asynchronous_write_at_an_outdated_size_follows_its_flag(
    directories, outdated_file, flags, expected
):
    submit_write(outdated_file, b"A", 2, flags)
    assert (directories[1] / "file").read_bytes() == expected


@needs_x86_64
def test_asynchronous_append_with_an_unknown_flag_fails_once(directories, outdated_file):
    record = b"A" * (9 << 20)  # The daemon compares no buffer of this size.
    with expect_errno(errno.ESTALE):
        submit_write(outdated_file, record, 0, os.RWF_APPEND)
    submit_write(outdated_file, record, 0, os.RWF_APPEND)
    assert (directories[1] / "file").read_bytes().removesuffix(record) == b"..--"


@needs_root
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="bug 10: the caller is hidden")
def test_append_flag_of_a_hidden_caller_overwrites_nothing(shared_cluster, directories, tmp_path):
    (directories[1] / "file").write_bytes(b"..")
    with mount_in_pid_namespace(shared_cluster, tmp_path / "mount"):
        path = tmp_path / "mount" / directories[1].name / "file"
        with open(os.open(path, os.O_WRONLY), "wb", buffering=0) as file:
            (directories[1] / "file").write_bytes(b"..--")
            os.pwritev(file.fileno(), [b"A"], 0, os.RWF_APPEND)
    assert (directories[1] / "file").read_bytes() == b"..--A"


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="bug 65: the call has no lock")
def test_offset_after_an_append_is_the_end_of_its_record(outdated_file):
    os.pwritev(outdated_file.fileno(), [b"A"], -1, os.RWF_APPEND)
    assert outdated_file.tell() == 5


# Copies two pages from offset 1 of the source, in reverse order, to offset 1 of the target.
READ_INTO_MAPPING = """
import mmap, os, sys
source = os.open(sys.argv[1], os.O_RDWR | os.O_APPEND)
view = memoryview(mmap.mmap(os.open(sys.argv[2], os.O_RDWR), 0))[1:]
view.tobytes()
print(flush=True)
input()
os.preadv(source, [view[mmap.PAGESIZE :], view[: mmap.PAGESIZE]], 1)
"""


def read_into_dropped_pages(cluster, directories, source_path):
    """Returns the saved content of the target, whose pages were dropped during the read."""
    target = directories[0] / "target"
    target.write_bytes(b"." * (2 * PAGE_BYTES + 1))
    source_path.touch()
    command = [sys.executable, "-Ic", READ_INTO_MAPPING, source_path, target]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    ) as reader:
        reader.stdout.readline()
        (directories[1] / "source").write_bytes(b"-" + b"a" * PAGE_BYTES + b"b" * PAGE_BYTES)
        with open(target, "rb") as file, pause_node(cluster, "mount-1"):
            reader.stdin.write(b"\n")
            wait_for_request(reader.pid)
            os.lseek(file.fileno(), 0, os.SEEK_DATA)  # Writes back and drops the pages.
    if reader.returncode != 0:
        raise subprocess.CalledProcessError(reader.returncode, command)
    return (directories[1] / "target").read_bytes()


def test_direct_read_into_a_mapping_survives_the_drop_of_its_pages(shared_cluster, directories):
    content = read_into_dropped_pages(shared_cluster, directories, directories[0] / "source")
    assert content == b"." + b"b" * PAGE_BYTES + b"a" * PAGE_BYTES


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="bug 11: the source is on another mount"
)
def test_direct_read_of_another_mount_survives_the_drop_of_its_pages(
    shared_cluster, directories, tmp_path
):
    with add_mount(shared_cluster, tmp_path, f"subdir={directories[0].name}") as mount:
        content = read_into_dropped_pages(shared_cluster, directories, mount / "source")
    assert content == b"." + b"b" * PAGE_BYTES + b"a" * PAGE_BYTES


# The fault in the buffer of the second write lies between its GETXATTR and its WRITE.
WRITE_FROM_MAPPING = """
import mmap, os, sys
buffer = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
os.write(1, b".")
os.write(2, b"r")
os.read(0, 1)
os.pwrite(1, buffer, 0)
"""

fails_before_close = pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="bug 25: the load precedes the writer's close"
)


@pytest.mark.parametrize("has_writer_exited", [True, pytest.param(False, marks=fails_before_close)])
def test_mapping_matches_the_file_after_a_write_was_killed_without_a_request(
    shared_cluster, directories, has_writer_exited
):
    (directories[0] / "file").write_bytes(b"." * PAGE_BYTES)
    (directories[1] / "buffer").write_bytes(b"w")
    with (
        open(directories[0] / "file", "r+b", buffering=0) as file,
        mmap.mmap(file.fileno(), 0) as mapping,
        subprocess.Popen(
            [sys.executable, "-Ic", WRITE_FROM_MAPPING, directories[1] / "buffer"],
            stdin=subprocess.PIPE,
            stdout=file,
            stderr=subprocess.PIPE,
        ) as writer,
    ):
        writer.stderr.read(1)
        assert mapping[:1] == b"."
        with ExitStack() as stack:
            with pause_node(shared_cluster, "mount-1"):
                writer.stdin.close()
                wait_until(lambda: "folio" in Path(f"/proc/{writer.pid}/wchan").read_text())
                stack.enter_context(pause_node(shared_cluster, "mount-0"))
            wait_for_request(writer.pid)
            writer.kill()
            wait_until(lambda: "VmSize" not in Path(f"/proc/{writer.pid}/status").read_text())
            early_content = mapping[:]
        writer.wait(TIMEOUT_SECONDS)
        content = mapping[:] if has_writer_exited else early_content
        assert content == (directories[1] / "file").read_bytes()
        mapping[1:2] = b"s"
        assert os.pread(file.fileno(), 1, 1) == b"s"
    assert (directories[1] / "file").read_bytes()[1:2] == b"s"
