"""Calls whose effect on the kernel's pages or size precedes or follows their request."""

import ctypes
import errno
import fcntl
import mmap
import os
import signal
import struct
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from harness import TIMEOUT_SECONDS, is_process_stopped, wait_until
from posix_support import add_mount, expect_errno, needs_root
from test_callers import mount_in_pid_namespace

PAGE_BYTES = mmap.PAGESIZE
LIBC = ctypes.CDLL(None, use_errno=True)
SYS_IO_SETUP, SYS_IO_DESTROY, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 207, 208, 209
IOCB_CMD_PREAD, IOCB_CMD_PWRITE = 0, 1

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


def submit_transfer(opcode, descriptor, buffer, offset, flags=0):
    context = ctypes.c_ulong()
    assert LIBC.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0
    request, event = ctypes.create_string_buffer(64), ctypes.create_string_buffer(32)
    fields = (opcode, 0, descriptor, ctypes.addressof(buffer), len(buffer), offset)
    struct.pack_into("QIIHhIQQq", request, 0, 0, 0, flags, *fields)
    count = ctypes.c_long(1)
    assert LIBC.syscall(SYS_IO_SUBMIT, context, count, ctypes.byref(ctypes.pointer(request))) == 1
    assert LIBC.syscall(SYS_IO_GETEVENTS, context, count, count, event, None) == 1
    LIBC.syscall(SYS_IO_DESTROY, context)
    if (result := struct.unpack_from("QQq", event)[2]) < 0:
        raise OSError(-result, os.strerror(-result))
    assert result == len(buffer)


def submit_write(file, data, offset, flags):
    buffer = ctypes.create_string_buffer(data, len(data))
    submit_transfer(IOCB_CMD_PWRITE, file.fileno(), buffer, offset, flags)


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


def test_append_through_a_read_write_descriptor_succeeds_beside_a_reader(
    directories, outdated_file
):
    with open(directories[0] / "file", "r+b", buffering=0) as file:
        fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
        with mmap.mmap(file.fileno(), 2) as mapping:
            assert mapping[:] == b".."
            (directories[1] / "file").write_bytes(b"..--++")
            assert LIBC.write(file.fileno(), b"A", 1) == 1  # Python would repeat it after EINTR.
    assert (directories[1] / "file").read_bytes() == b"..--++A"


def read_by_vectors(descriptor, buffer):
    view = memoryview(buffer)
    assert os.preadv(descriptor, [view[:3], view[3:]], 1) == len(buffer)


def read_by_submission(descriptor, buffer):
    submit_transfer(IOCB_CMD_PREAD, descriptor, buffer, 1)


@pytest.mark.parametrize("has_other_mount", [False, True])
@pytest.mark.parametrize(
    "read_data", [read_by_vectors, pytest.param(read_by_submission, marks=needs_x86_64)]
)
def test_direct_read_into_a_mapping_survives_the_drop_of_its_pages(
    shared_cluster, directories, tmp_path, read_data, has_other_mount
):
    data = os.urandom(2 * PAGE_BYTES)
    (directories[0] / "target").write_bytes(b"." * (len(data) + 2))
    with ExitStack() as stack:
        source_directory = directories[0]
        if has_other_mount:
            option = f"subdir={directories[0].name}"
            source_directory = stack.enter_context(add_mount(shared_cluster, tmp_path, option))
        source = stack.enter_context(open(source_directory / "source", "a+b"))
        source.truncate(1 + len(data))
        target = stack.enter_context(open(directories[0] / "target", "r+b"))
        mapping = stack.enter_context(mmap.mmap(target.fileno(), 0))
        assert set(mapping[:]) == set(b".")
        executor = stack.enter_context(ThreadPoolExecutor(1))
        reader_id = executor.submit(threading.get_native_id).result()
        (directories[1] / "source").write_bytes(b"-" + data)
        with pause_node(shared_cluster, "mount-1"):
            buffer_type = ctypes.c_char * len(data)
            read = executor.submit(
                lambda: read_data(source.fileno(), buffer_type.from_buffer(mapping, 2))
            )
            wait_for_request(reader_id)
            os.lseek(target.fileno(), 0, os.SEEK_DATA)  # Writes back and drops the pages.
        read.result()
    assert (directories[1] / "target").read_bytes() == b".." + data


# The fault in the buffer of the second write lies between its GETXATTR and its WRITE.
WRITE_FROM_MAPPING = """
import mmap, os, sys
buffer = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
os.write(1, b".")
os.write(2, b"r")
os.read(0, 1)
os.pwrite(1, buffer, 0)
"""


def load_page(mapping):
    """Other threads run while the load waits for the daemon."""
    content = ctypes.create_string_buffer(PAGE_BYTES)
    LIBC.memcpy(content, (ctypes.c_char * PAGE_BYTES).from_buffer(mapping), PAGE_BYTES)
    return content.raw


def test_mapping_matches_the_file_after_a_write_was_killed_without_a_request(
    shared_cluster, directories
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
        ThreadPoolExecutor(1) as executor,
    ):
        loader_state = Path(f"/proc/{executor.submit(threading.get_native_id).result()}/wchan")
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
            load = executor.submit(load_page, mapping)
            wait_until(lambda: load.done() or "folio" in loader_state.read_text())
        writer.wait(TIMEOUT_SECONDS)
        assert load.result() == mapping[:] == (directories[1] / "file").read_bytes()
        mapping[1:2] = b"s"
        assert os.pread(file.fileno(), 1, 1) == b"s"
    assert (directories[1] / "file").read_bytes()[1:2] == b"s"
