"""ETXTBSY between a mount that runs a program and one that writes it."""

import errno
import os
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager

import pytest
from harness import TIMEOUT_SECONDS, wait_until
from posix_support import expect_errno

on_each_mount = pytest.mark.parametrize("mount_index", [0, 1])


def install_program(directories):
    """Returns the paths of a new copy of `cat`."""
    shutil.copy(shutil.which("cat"), directories[0] / "cat")
    return [directory / "cat" for directory in directories]


@contextmanager
def run_program(path):
    """Keeps `cat` running, and checks afterwards that it still works."""
    with subprocess.Popen([path], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        yield process
        assert process.communicate(b"text", TIMEOUT_SECONDS)[0] == b"text"


def check_program(path):
    with run_program(path):
        pass


def open_and_close(path, flags):
    os.close(os.open(path, flags))


@on_each_mount
@pytest.mark.parametrize(
    "change_file",
    [
        lambda path: open_and_close(path, os.O_WRONLY),
        lambda path: open_and_close(path, os.O_RDWR),
        lambda path: open_and_close(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC),
        lambda path: open_and_close(path, os.O_RDONLY | os.O_TRUNC),
        lambda path: os.truncate(path, 0),
    ],
    ids=["write_only", "read_write", "overwrite", "read_only_truncation", "truncate"],
)
def test_a_running_program_cannot_be_changed_until_it_exits(directories, mount_index, change_file):
    paths = install_program(directories)
    with run_program(paths[mount_index]), expect_errno(errno.ETXTBSY):
        change_file(paths[1 - mount_index])
    change_file(paths[1 - mount_index])


@on_each_mount
def test_a_running_program_stays_protected_without_its_execute_bits(directories, mount_index):
    paths = install_program(directories)
    with run_program(paths[1]):
        paths[mount_index].chmod(0o644)
        with expect_errno(errno.ETXTBSY):
            paths[0].write_bytes(b"")


@on_each_mount
def test_a_program_that_is_open_for_writing_cannot_run(directories, mount_index):
    paths = install_program(directories)
    with paths[mount_index].open("r+b"), expect_errno(errno.ETXTBSY):
        check_program(paths[1 - mount_index])
    check_program(paths[1 - mount_index])


@pytest.mark.parametrize("initial_mode", [0o644, 0o755])
@on_each_mount
def test_a_new_program_runs_only_after_its_close(directories, initial_mode, mount_index):
    """Mount 1 does not own the directory, so its creation waits for the commit."""
    directories = directories[mount_index], directories[1 - mount_index]
    with open(
        os.open(directories[0] / "cat", os.O_WRONLY | os.O_CREAT, initial_mode), "wb"
    ) as file:
        with open(shutil.which("cat"), "rb") as source:
            file.write(source.read())
        if initial_mode != 0o755:
            os.fchmod(file.fileno(), 0o755)
        with expect_errno(errno.ETXTBSY):
            check_program(directories[1] / "cat")
    check_program(directories[1] / "cat")


def test_a_write_fails_once_another_mount_has_made_the_file_executable_and_runs_it(directories):
    shutil.copyfile(shutil.which("cat"), directories[0] / "cat")
    with (directories[0] / "cat").open("r+b", buffering=0) as file:
        (directories[1] / "cat").chmod(0o755)
        with run_program(directories[1] / "cat"), expect_errno(errno.ETXTBSY):
            file.write(b"new")


def test_executions_share_a_file_and_so_do_writers(directories):
    paths = install_program(directories)
    with run_program(paths[0]), run_program(paths[1]):
        (directories[0] / "replacement").touch()
        (directories[0] / "replacement").chmod(0o755)
        (directories[0] / "replacement").rename(paths[0])
    with paths[0].open("ab", buffering=0) as first, paths[1].open("ab", buffering=0) as second:
        first.write(b"1")
        second.write(b"2")
    assert paths[0].read_bytes() == b"12"


def test_a_repeated_execution_needs_no_server(start_cluster):
    cluster = start_cluster(servers=1, edges=0, rtt="10ms", lease="60s")
    paths = install_program(cluster.mounts)
    check_program(paths[1])
    cluster.partition("mount-1")
    try:
        subprocess.run(["timeout", "20", paths[1], os.devnull], check=True)
    finally:
        cluster.heal()


def test_a_dead_mount_protects_its_program_only_until_its_expiry(start_cluster):
    lease_seconds = 3
    cluster = start_cluster(servers=1, edges=0, rtt="10ms", lease=f"{lease_seconds}s")
    paths = install_program(cluster.mounts)
    with subprocess.Popen([paths[1]], stdin=subprocess.PIPE) as process:
        with expect_errno(errno.ETXTBSY):
            open_and_close(paths[0], os.O_WRONLY)
        kill_time = time.monotonic()
        cluster.kill_node("mount-1")
        # Unlike a write, this recalls no lease, so only the protection can delay it.
        open_and_close(paths[0], os.O_WRONLY)
        assert time.monotonic() - kill_time > lease_seconds / 2
        paths[0].write_bytes(b"new")
        assert paths[0].read_bytes() == b"new"
        process.kill()


def test_a_program_is_protected_again_in_the_next_session(start_cluster):
    cluster = start_cluster(servers=1, edges=0, rtt="10ms", lease="3s")
    paths = install_program(cluster.mounts)
    (cluster.mounts[1] / "held").touch()
    with run_program(paths[1]):
        cluster.signal_node("mount-1", signal.SIGSTOP)
        try:
            (cluster.mounts[0] / "held").write_text("Waits for the expiry of mount 1.")
        finally:
            cluster.signal_node("mount-1", signal.SIGCONT)
        (cluster.mounts[1] / "held").read_text()
        wait_until(lambda: cluster.get_status(1)["blocked_operation_count"] == 0)
        with expect_errno(errno.ETXTBSY):
            open_and_close(paths[0], os.O_WRONLY)
