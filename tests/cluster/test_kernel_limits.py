"""Calls for which Linux sends no request, or too little. Each test expects the behavior of ext4."""

import ctypes
import errno
import mmap
import os
import platform
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import pytest
from system_calls import AT_FDCWD, LIBC, call_libc

pytestmark = pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="bug 92")

AT_STATX_DONT_SYNC = 0x4000
STATX_MODE = 2
FUTEX_WAIT, FUTEX_WAKE = 0, 1
SYS_FUTEX = 202 if platform.machine() == "x86_64" else 98


@contextmanager
def fail_on_errno(error_number):
    try:
        yield
    except OSError as error:
        assert error.errno == error_number
        pytest.fail(str(error))


def test_a_fifo_has_the_reader_of_another_mount(directories):
    os.mkfifo(directories[0] / "fifo")
    with open(os.open(directories[0] / "fifo", os.O_RDONLY | os.O_NONBLOCK)), fail_on_errno(
        errno.ENXIO
    ):
        os.close(os.open(directories[1] / "fifo", os.O_WRONLY | os.O_NONBLOCK))


def test_a_socket_has_the_listener_of_another_mount(directories, monkeypatch):
    with socket.socket(socket.AF_UNIX) as listener, socket.socket(socket.AF_UNIX) as client:
        monkeypatch.chdir(directories[0])
        listener.bind("socket")
        listener.listen()
        monkeypatch.chdir(directories[1])
        with fail_on_errno(errno.ECONNREFUSED):
            client.connect("socket")


def test_a_futex_wakes_the_waiter_of_another_mount(directories):
    (directories[0] / "file").write_bytes(bytes(4))
    with ExitStack() as stack:
        files = [stack.enter_context(open(path / "file", "r+b")) for path in directories]
        mappings = [stack.enter_context(mmap.mmap(file.fileno(), 0)) for file in files]
        addresses = [
            ctypes.c_void_p(ctypes.addressof(ctypes.c_int.from_buffer(mapping)))
            for mapping in mappings
        ]
        timeout = (ctypes.c_long * 2)(1, 0)
        executor = stack.enter_context(ThreadPoolExecutor(1))
        waiter = executor.submit(LIBC.syscall, SYS_FUTEX, addresses[0], FUTEX_WAIT, 0, timeout)
        while not waiter.done():
            call_libc("syscall", SYS_FUTEX, addresses[1], FUTEX_WAKE, 1)
            time.sleep(0.3)
    if waiter.result() != 0:
        pytest.fail("FUTEX_WAIT timed out")


def test_statx_without_synchronization_returns_the_mode_of_another_mount(directories):
    (directories[0] / "file").touch(0o600)
    descriptor = os.open(directories[1] / "file", os.O_PATH)
    try:
        (directories[0] / "file").chmod(0o700)
        status = (ctypes.c_uint16 * 128)()
        call_libc(
            "statx",
            AT_FDCWD,
            b"/proc/self/fd/%d" % descriptor,
            AT_STATX_DONT_SYNC,
            STATX_MODE,
            status,
        )
    finally:
        os.close(descriptor)
    if status[14] == 0o100600:
        pytest.fail("statx returned the old mode")
    assert status[14] == 0o100700


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=False, reason="bug 92: by the home shards")
def test_the_inode_numbers_of_all_shards_fit_32_bits(directories):
    paths = [directory / str(index) for index, directory in enumerate(directories)]
    for path in paths:
        path.touch()
    if any(path.stat().st_ino >= 2**32 for path in paths):
        pytest.fail("a 32-bit stat would fail with EOVERFLOW")
