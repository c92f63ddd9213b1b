"""Only the holders of a lost lock get errors, although other processes have its file open."""

import ctypes
import errno
import fcntl
import mmap
import os
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest
from harness import TIMEOUT_SECONDS, is_daemon_stopped, run_epochfs, wait_until
from posix_support import expect_errno, get_mount_status, needs_root

pytestmark = needs_root

CLUSTER_OPTIONS = {"servers": 1, "edges": 0, "rtt": "2ms", "lease": "3s"}
PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}


def take_over_locks(mount, other_path):
    """Pauses `mount` until another mount has locked `other_path`."""
    run_epochfs("flush", mount)
    status = get_mount_status(mount)
    os.kill(status["daemon_pid"], signal.SIGSTOP)
    try:
        wait_until(lambda: is_daemon_stopped(status["daemon_pid"]))
        with open(other_path, "r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            fcntl.lockf(file, fcntl.LOCK_EX)
    finally:
        os.kill(status["daemon_pid"], signal.SIGCONT)
    old_ids = (None, 0, status["session"]["session_id"])
    wait_until(lambda: get_mount_status(mount)["session"]["session_id"] not in old_ids)


# Sends its inherited descriptor for each byte that it receives.
DESCRIPTOR_SENDER = """
import socket, sys
connection = socket.socket(fileno=0)
while connection.recv(1):
    socket.send_fds(connection, [b"x"], [int(sys.argv[1])])
"""


@contextmanager
def lose_inherited_lock(mount, other_mount):
    """Yields a socket to a child, which alone has the descriptor of a lost flock of "lock"."""
    connection, child_connection = socket.socketpair()
    with open(mount / "lock", "w") as file, child_connection:
        fcntl.flock(file, fcntl.LOCK_EX)
        command = [sys.executable, "-c", DESCRIPTOR_SENDER, str(file.fileno())]
        child = subprocess.Popen(command, stdin=child_connection, pass_fds=[file.fileno()])
    with child, connection:
        take_over_locks(mount, other_mount / "lock")
        yield connection


@contextmanager
def open_null_descriptors(descriptor_count):
    with ExitStack() as stack:
        for _ in range(descriptor_count):
            stack.enter_context(open(os.devnull))
        yield


# The daemon scans a process with 256 descriptors on another thread.
@pytest.mark.parametrize("descriptor_count", [0, 300])
def test_only_the_descriptor_of_a_lost_lock_makes_a_holder(start_cluster, descriptor_count):
    mount, other_mount = start_cluster(**CLUSTER_OPTIONS).mounts
    (mount / "lock").touch()
    with (
        open(mount / "lock", "r+b", buffering=0) as file,
        lose_inherited_lock(mount, other_mount) as connection,
        open_null_descriptors(descriptor_count),
    ):
        file.write(b"old")
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"new"
        assert (other_mount / "lock").read_bytes() == b"new"
        for index in range(100):  # The daemon's duplicates must not prolong these locks.
            with open(mount / "lock") as locked_file:
                fcntl.flock(locked_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                os.close(os.open(mount / str(index), os.O_RDWR | os.O_CREAT | os.O_EXCL))
                file.write(b"x")

        connection.send(b"x")
        (lost_descriptor,) = socket.recv_fds(connection, 1, 1)[1]
        try:
            with expect_errno(errno.EIO):
                (mount / "directory").mkdir()
        finally:
            with suppress(OSError):
                os.close(lost_descriptor)
        (mount / "directory").mkdir()


def test_a_new_mapping_after_the_close_of_a_lost_fcntl_lock_makes_no_holder(start_cluster):
    mount, other_mount = start_cluster(**CLUSTER_OPTIONS).mounts
    (mount / "lock").write_bytes(b"old")
    with ExitStack() as stack:
        descriptor = os.open(mount / "lock", os.O_RDWR)
        try:
            fcntl.lockf(descriptor, fcntl.LOCK_EX)
            stack.enter_context(subprocess.Popen(["cat"], pass_fds=[descriptor], **PIPES))
            take_over_locks(mount, other_mount / "lock")
        finally:
            os.closerange(descriptor, descriptor + 1)  # Ignores EIO.
        with open(mount / "lock") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ):
            (mount / "directory").mkdir()
    assert (other_mount / "directory").is_dir()


def count_read_calls(process_id):
    with open(f"/proc/{process_id}/io") as file:
        return int(dict(line.split() for line in file)["syscr:"])


def open_descriptor(stack, path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    stack.callback(os.closerange, descriptor, descriptor + 1)  # Ignores EIO.
    return descriptor


def create_dirty_mappings(stack, directory, file_count):
    mappings = []
    for index in range(file_count):
        descriptor = open_descriptor(stack, directory / str(index))
        os.write(descriptor, b"old")
        mappings.append(stack.enter_context(mmap.mmap(descriptor, 0)))
    for mapping in mappings:
        mapping[:] = b"new"
    return mappings


def list_child_ids(process_id):
    child_ids = []
    for name in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError), open(f"/proc/{name}/status", "rb") as file:
            if b"\nPPid:\t%d\n" % process_id in file.read():
                child_ids.append(int(name))
    return child_ids


@pytest.mark.xfail(
    raises=pytest.fail.Exception, strict=False, reason="bug 656: each dirty file blocks a process"
)
def test_the_watchdog_needs_no_process_for_each_dirty_file(start_cluster):
    file_count = 50
    (mount,) = start_cluster(**CLUSTER_OPTIONS, mounts=1).mounts
    daemon_id = get_mount_status(mount)["daemon_pid"]
    (watchdog_id,) = (
        child_id
        for child_id in list_child_ids(daemon_id)
        if Path(f"/proc/{child_id}/comm").read_text() == "fuse-watchdog\n"
    )
    with ExitStack() as stack:
        create_dirty_mappings(stack, mount, file_count)
        os.kill(daemon_id, signal.SIGSTOP)
        stack.callback(os.kill, daemon_id, signal.SIGCONT)
        deadline = time.monotonic() + 15
        while time.monotonic() < deadline:
            if len(list_child_ids(watchdog_id)) >= file_count:
                pytest.fail(f"the watchdog has at least {file_count} children")
            time.sleep(0.1)


def test_write_backs_share_one_descriptor_scan(start_cluster):
    file_count, descriptor_count = 50, 600
    mount, other_mount = start_cluster(**CLUSTER_OPTIONS, mount_options="busy_poll=0").mounts
    daemon_id = get_mount_status(mount)["daemon_pid"]
    with ExitStack() as stack:
        stack.enter_context(open_null_descriptors(descriptor_count))
        (mount / "leased").touch()
        mappings = create_dirty_mappings(stack, mount, file_count)
        descriptor = open_descriptor(stack, mount / "lock")
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.kill(daemon_id, signal.SIGSTOP)
        try:
            wait_until(lambda: is_daemon_stopped(daemon_id))
            (other_mount / "leased").unlink()  # Waits for the expiry.
            first_count = count_read_calls(daemon_id)
        finally:
            os.kill(daemon_id, signal.SIGCONT)
        for mapping in mappings:
            with suppress(OSError):
                mapping.flush()
        read_count = count_read_calls(daemon_id) - first_count
    assert read_count < file_count * descriptor_count / 4


def test_a_descriptor_on_another_mount_makes_no_holder(start_cluster):
    mount, other_mount = start_cluster(**CLUSTER_OPTIONS).mounts
    with lose_inherited_lock(mount, other_mount), open(other_mount / "lock"):
        (mount / "directory").mkdir()
    assert (other_mount / "directory").is_dir()


@pytest.mark.xfail(
    tuple(map(int, os.uname().release.split(".")[:2])) < (6, 9),
    raises=OSError,
    strict=True,
    reason="bug 368: the kernel lacks PIDFD_THREAD",
)
def test_another_descriptor_in_a_private_table_makes_no_holder(start_cluster):
    def create_directory():
        clone_files_flag = 0x400
        assert ctypes.CDLL(None).unshare(clone_files_flag) == 0
        with open(mount / "lock"):
            (mount / "directory").mkdir()

    mount, other_mount = start_cluster(**CLUSTER_OPTIONS).mounts
    with lose_inherited_lock(mount, other_mount), ThreadPoolExecutor(1) as executor:
        executor.submit(create_directory).result()
    assert (other_mount / "directory").is_dir()


# Runs each input line as SQL, and prints the result or the name of the error.
SQLITE_SHELL = """
import sqlite3, sys
database = sqlite3.connect("db", isolation_level=None)
for line in sys.stdin:
    try:
        print(database.execute(line).fetchall(), flush=True)
    except sqlite3.Error as error:
        print(type(error).__name__, flush=True)
"""


def test_new_sqlite_connections_work_beside_one_that_has_lost_its_locks(start_cluster):
    mount, other_mount = start_cluster(**CLUSTER_OPTIONS).mounts
    command = ["prlimit", "--core=0", sys.executable, "-c", SQLITE_SHELL]

    def run_statement(directory, statement):
        options = {"cwd": directory, "text": True, "timeout": TIMEOUT_SECONDS}
        return subprocess.check_output(command, input=statement, **options).strip()

    with subprocess.Popen(command, cwd=mount, **PIPES) as holder:
        holder.stdin.write(b"PRAGMA journal_mode=WAL\nCREATE TABLE log (number)\n")
        assert [holder.stdout.readline() for _ in range(2)] == [b"[('wal',)]\n", b"[]\n"]
        with open(mount / "db-shm") as file:
            os.fsync(file)
        take_over_locks(mount, other_mount / "db")
        for number, directory in enumerate([mount, other_mount, mount]):
            assert run_statement(directory, f"INSERT INTO log VALUES ({number})") == "[]"
        output = holder.communicate(b"INSERT INTO log VALUES (-1)\n", TIMEOUT_SECONDS)[0]
    assert holder.returncode == -signal.SIGBUS or output == b"OperationalError\n"
    for directory in (mount, other_mount):
        assert run_statement(directory, "SELECT * FROM log") == "[(0,), (1,), (2,)]"
