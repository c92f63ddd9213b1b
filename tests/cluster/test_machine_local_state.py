"""Calls whose state stays on one machine. Each test expects the behavior of a local file system."""

import errno
import fcntl
import os
import select
import subprocess
import sys
from contextlib import ExitStack

import pytest
from harness import wait_until
from posix_support import expect_errno
from system_calls import call_libc

IN_CREATE = 0x100
LOCK_SCRIPT = """
import fcntl, sys
file, start = open(sys.argv[1], "r+"), int(sys.argv[2])
fcntl.lockf(file, fcntl.LOCK_EX, 1, start)
input("\\n")
try:
    fcntl.lockf(file, fcntl.LOCK_EX, 1, 1 - start)
except OSError as error:
    sys.exit(error.errno)
"""


def mark_open_bug(number):
    return pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason=f"bug {number}")


@mark_open_bug(92)
def test_flock_of_a_directory_excludes_another_mount(directories):
    with ExitStack() as stack:
        holder, other = (os.open(directory, os.O_RDONLY) for directory in directories)
        stack.callback(os.close, holder)
        stack.callback(os.close, other)
        fcntl.flock(holder, fcntl.LOCK_EX)
        with expect_errno(errno.EAGAIN):
            fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)


@mark_open_bug(92)
def test_inotify_reports_a_file_of_another_mount(directories):
    with open(call_libc("inotify_init1", os.O_CLOEXEC), "rb") as events:
        call_libc("inotify_add_watch", events.fileno(), os.fsencode(directories[0]), IN_CREATE)
        (directories[1] / "file").touch()
        if not select.select([events], [], [], 2)[0]:
            pytest.fail("inotify reported no event")


@mark_open_bug(92)
def test_a_writer_on_another_mount_prevents_a_read_lease(directories):
    with open(directories[0] / "file", "wb"), open(directories[1] / "file", "rb") as reader:
        with expect_errno(errno.EAGAIN):
            fcntl.fcntl(reader, fcntl.F_SETLEASE, fcntl.F_RDLCK)


def test_a_cycle_of_lock_waits_across_mounts_fails_with_edeadlk(directories):
    (directories[0] / "file").touch()
    with ExitStack() as stack:
        processes = []
        for start, directory in enumerate(directories):
            command = [sys.executable, "-uc", LOCK_SCRIPT, directory / "file", str(start)]
            process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            processes.append(stack.enter_context(process))
            stack.callback(process.kill)
            assert process.stdout.readline() == b"\n"
        for process in processes:
            os.write(process.stdin.fileno(), b"\n")
        wait_until(lambda: all(process.poll() is not None for process in processes))
        assert {process.poll() for process in processes} == {0, errno.EDEADLK}
