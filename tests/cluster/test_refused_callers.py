"""A mount needs a daemon that can inspect its callers, and serves only those that it can see."""

import errno
import fcntl
import mmap
import os
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from harness import TIMEOUT_SECONDS, list_mount_points, wait_until
from posix_support import (
    expect_errno,
    is_mount_ready,
    make_mount_command,
    make_user_command,
    needs_root,
)

pytestmark = needs_root

NEW_PID_NAMESPACE = ["unshare", "--pid", "--fork", "--kill-child"]
SEND_DESCRIPTOR = """
import fcntl, os, socket, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
fcntl.flock(descriptor, fcntl.LOCK_EX)
socket.send_fds(socket.socket(fileno=0), [b"."], [descriptor])
"""


def run_with_prefix(prefix, command):
    """Executes a descriptor, because another user may be unable to reach the program."""
    with open(command[0]) as program:
        return subprocess.run(
            [*prefix, f"/proc/self/fd/{program.fileno()}", *command[1:]],
            pass_fds=[program.fileno()],
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
        )


@pytest.mark.parametrize(
    "prefix, expected_text",
    [
        (make_user_command(), "Use sudo, or have root add the mount to /etc/fstab"),
        (["unshare", "--map-root-user"], "root of the initial user namespace"),
        (["setpriv", "--bounding-set=-sys_ptrace"], "CAP_SYS_PTRACE"),
        (["setpriv", "--bounding-set=-dac_read_search"], "CAP_DAC_READ_SEARCH"),
    ],
)
def test_a_daemon_without_privileges_is_refused(shared_cluster, tmp_path, prefix, expected_text):
    (tmp_path / "mount").mkdir()
    result = run_with_prefix(prefix, make_mount_command(shared_cluster, tmp_path / "mount"))
    assert result.returncode != 0
    assert expected_text in result.stderr
    assert not list_mount_points(tmp_path)


def test_cluster_up_without_root_starts_no_node(shared_cluster, tmp_path):
    program = make_mount_command(shared_cluster, tmp_path / "mount")[0]
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        os.chmod(directory, 0o777)
        result = run_with_prefix(make_user_command(), [program, "cluster", "up", directory])
        assert result.returncode != 0
        assert "Use sudo, or create the cluster with --mounts=0" in result.stderr
        assert not list(Path(directory).glob("log/*"))


@pytest.fixture
def contained_mount(shared_cluster, directories, tmp_path):
    """Yields a mount of `directories` in a PID namespace, and the prefix that enters that."""
    path = tmp_path / "mount"
    path.mkdir()
    command = [*NEW_PID_NAMESPACE, *make_mount_command(shared_cluster, path), "--foreground"]
    with (
        open(tmp_path / "log", "w") as log,
        subprocess.Popen([*command, "-o", f"subdir={directories[0].name}"], stderr=log) as parent,
    ):
        wait_until(lambda: is_mount_ready(tmp_path / "state"))
        try:
            yield path, ["nsenter", f"--pid=/proc/{parent.pid}/ns/pid_for_children"]
        finally:
            subprocess.run(["umount", "-ic", path], check=True)


def test_a_hidden_caller_is_refused_and_detaches_no_mount(directories, contained_mount, tmp_path):
    mount, prefix = contained_mount
    with expect_errno(errno.EACCES):
        os.listdir(mount)
    wait_until(lambda: "give containers a bind mount" in (tmp_path / "log").read_text())

    (directories[0] / "child").mkdir()
    subprocess.run([*prefix, "mount", "-t", "tmpfs", "none", mount / "child"], check=True)
    try:
        (directories[0] / "child").chmod(0o700)  # Expires the name.
        subprocess.run([*prefix, "stat", mount], check=True)
        with expect_errno(errno.ENOMEM):
            (mount / "child").stat()
        assert str(mount / "child") in Path("/proc/self/mounts").read_text()
    finally:
        subprocess.run([*prefix, "umount", mount / "child"], check=True)


def test_a_hidden_caller_fills_saves_and_unlocks_but_cannot_write(directories, contained_mount):
    mount, prefix = contained_mount
    (directories[0] / "file").write_bytes(b"old")
    receiver, sender = socket.socketpair()
    with receiver, sender:
        command = [*prefix, sys.executable, "-Ic", SEND_DESCRIPTOR, mount / "file"]
        subprocess.run(command, stdin=sender, check=True)
        descriptor = socket.recv_fds(receiver, 1, 1)[1][0]
    try:
        subprocess.run([*prefix, "stat", mount / "file"], check=True)  # For the fstat in mmap.
        with mmap.mmap(descriptor, 3) as mapping:
            mapping[:1] = b"O"
            with expect_errno(errno.EACCES):
                os.pwrite(descriptor, b"X", 1)
            assert mapping[:] == b"Old"
            os.fsync(descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        with open(directories[0] / "file", "rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            assert file.read() == b"Old"
    finally:
        os.close(descriptor)


def test_a_container_uses_a_mount_of_its_host(directories, tmp_path):
    script = 'mount --bind "$0" "$1" && echo data >"$1/file"'
    command = [*NEW_PID_NAMESPACE, "--map-root-user", "--mount-proc", "sh", "-c", script]
    subprocess.run([*command, directories[0], tmp_path], check=True)
    assert (directories[1] / "file").read_text() == "data\n"
