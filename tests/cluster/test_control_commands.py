"""Commands reach the daemon of the mount that holds their path."""

import json
import os
import socket
import stat
import subprocess
from contextlib import contextmanager

import pytest
from harness import run_epochfs
from posix_support import (
    USER_ID,
    add_mount,
    get_mount_status,
    make_mount_command,
    make_user_command,
    needs_root,
)

CONNECT_SCRIPT = """
import socket, sys
sockets = [socket.socket(socket.AF_UNIX) for _ in range(256)]
for connection in sockets:
    connection.connect("\\0" + sys.argv[1])
print(flush=True)
sys.stdin.read()
"""


@contextmanager
def hold_control_connections(mount):
    device = os.stat(mount).st_dev
    name = f"epochfs/{os.major(device)}:{os.minor(device)}"
    command = make_user_command("/usr/bin/python3", "-c", CONNECT_SCRIPT, name)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd="/") as user:
        assert user.stdout and user.stdout.readline()
        yield


@needs_root
@pytest.mark.parametrize("command", ["job", "snapshot"])
def test_unfinished_features_are_refused(shared_cluster, command):
    device = os.stat(shared_cluster.mounts[0]).st_dev
    request = {"version": 1, "command": command, "arguments": {"action": "create", "name": "a"}}
    directory = os.open(shared_cluster.mounts[0], os.O_PATH)
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(f"\0epochfs/{os.major(device)}:{os.minor(device)}")
        socket.send_fds(connection, [f"{json.dumps(request)}\n".encode()], [directory])
        os.close(directory)
        reply = connection.recv(4096).decode()

    assert ("does not know command" if command == "job" else "cannot be created") in reply


def test_commands_follow_symlinks_to_another_mount(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, edges=0, rtt="2ms", mount_options="fold_time=1h")
    first, second = cluster.mounts
    for name in ("links", "build"):
        (first / name).mkdir()
    targets = {
        "absolute": second / "build",
        "relative": "../../1/build",
        "dangling": second / "absent/file",
        "local": tmp_path,
    }
    for name, target in targets.items():
        (first / "links" / name).symlink_to(target)

    for index, name in enumerate(["absolute", "relative/absent/file", "dangling"]):
        (second / "build" / str(index)).mkdir()
        run_epochfs("flush", first / "links" / name)
        status = get_mount_status(first / "links" / name)
        assert status["daemon_pid"] == cluster.get_pid("mount-1")
        assert status["backlog"]["committed_sequence"] == status["backlog"]["accepted_sequence"]
    for command in ("flush", "fsck", "recover", "status"):
        result = run_epochfs(command, first / "links/local", check=False)
        assert "is not in an epochfs mount" in result.stderr


def test_status_follows_a_symlink_that_the_mount_has_not_cached(start_cluster):
    cluster = start_cluster(servers=1, edges=0, rtt="2ms")
    first, second = cluster.mounts
    (second / "link").symlink_to(second)
    cluster.flush(1)
    assert get_mount_status(first / "link/absent")["daemon_pid"] == cluster.get_pid("mount-1")


@needs_root
def test_connections_of_a_user_do_not_fail_a_flush_by_root(shared_cluster):
    with hold_control_connections(shared_cluster.mounts[0]):
        assert run_epochfs("flush", shared_cluster.mounts[0], check=False).stderr == ""


@needs_root
def test_existing_state_directory_becomes_private(shared_cluster, tmp_path):
    (tmp_path / "state").mkdir(0o755)
    with add_mount(shared_cluster, tmp_path, "rw"):
        assert stat.S_IMODE((tmp_path / "state").stat().st_mode) == 0o700


@needs_root
def test_state_directory_with_data_of_a_server_stays_searchable(shared_cluster, tmp_path):
    (tmp_path / "state/server").mkdir(parents=True)
    (tmp_path / "state").chmod(0o755)
    os.chown(tmp_path / "state/server", USER_ID, USER_ID)
    with add_mount(shared_cluster, tmp_path, "rw"):
        assert stat.S_IMODE((tmp_path / "state").stat().st_mode) == 0o755
        assert stat.S_IMODE((tmp_path / "state/disk-cache").stat().st_mode) == 0o700


def test_shared_directory_is_refused_as_state_directory(shared_cluster, tmp_path):
    for name in ("mount", "state"):
        (tmp_path / name).mkdir()
    (tmp_path / "state").chmod(0o1777)
    arguments = make_mount_command(shared_cluster, tmp_path / "mount")[1:]

    result = run_epochfs(*arguments, "--site", "absent", check=False)

    assert "sticky bit" in result.stderr
    assert stat.S_IMODE((tmp_path / "state").stat().st_mode) == 0o1777
