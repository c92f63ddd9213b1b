"""The credential commands, and real mounts under a restricted credential."""

import errno
import json
import mmap
import os
import signal
import subprocess
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path

import pytest
from harness import EPOCHFS, TIMEOUT_SECONDS, run_epochfs, wait_until
from posix_support import USER_ID, expect_errno, is_mount_ready, needs_root, run_as_user
from test_watches import get_kernel_size, open_descriptor

OTHER_ID = USER_ID + 1


def issue_credential(authority, name, *options, check=True):
    output_path = authority.parent / f"{name}.pem"
    arguments = ("--name", name, "--output", output_path, *options)
    return run_epochfs("credential", "issue", authority, *arguments, check=check)


def list_credentials(authority):
    rows = json.loads(run_epochfs("credential", "list", authority, "--json").stdout)
    return {row["name"]: row for row in rows}


def revoke_credential(cluster, credential_id, sender="credentials/admin.pem"):
    return run_epochfs(
        *("credential", "revoke", cluster.directory / "authority", credential_id),
        *("--config", cluster.directory / "cluster.toml"),
        *("--credential", cluster.directory / sender),
        check=False,
    )


def get_mount_arguments(cluster):
    config = tomllib.loads((cluster.directory / "cluster.toml").read_text())
    return [
        *("mount", cluster.directory / "workstation", "--foreground", "-o", "allow_other"),
        *("--server", config["servers"][0], "--site", "site-0"),
        *("--credential", cluster.directory / "alice.pem"),
        *("--state-directory", cluster.directory / "data" / "workstation"),
    ]


def stop_mount(process):
    if process.poll() is None:
        process.send_signal(signal.SIGTERM)
        process.wait(TIMEOUT_SECONDS)


@pytest.fixture
def workstation(start_cluster, request):
    """A cluster, and the process of a mount at DIR/workstation that acts only for USER_ID."""
    options = getattr(request, "param", {})
    cluster = start_cluster(servers=3, mounts=1, rtt="2ms", lease="4s", **options)
    identity = ("--users", USER_ID, "--groups", USER_ID)
    issue_credential(cluster.directory / "authority", "alice", "--role", "client", *identity)
    mount = cluster.directory / "workstation"
    mount.mkdir()
    with ExitStack() as stack:
        log = stack.enter_context(open(cluster.directory / "log" / "workstation.log", "w"))
        process = subprocess.Popen([EPOCHFS, *get_mount_arguments(cluster)], stderr=log)
        stack.callback(stop_mount, process)
        wait_until(lambda: is_mount_ready(cluster.directory / "data" / "workstation"))
        yield cluster, process


def create_owned(path, owner_id, mode, content=None):
    if content is None:
        path.mkdir()
    else:
        path.write_text(content)
    os.chown(path, owner_id, owner_id)
    path.chmod(mode)


def append_after_remote_append(cluster, change_before, change_after=lambda directory: None):
    """Returns the log after a record of each mount. The second one takes two calls."""
    directory = cluster.mounts[0] / "directory"
    create_owned(directory, OTHER_ID, 0o755)
    create_owned(directory / "log", USER_ID, 0o644, "")
    with (
        open(cluster.directory / "workstation/directory/log", "wb", buffering=0) as second,
        open(directory / "log", "a+b", buffering=0) as first,
    ):
        change_before(directory)
        first.write(b"[a saved record]")
        change_after(directory)
        os.pwritev(second.fileno(), [b"header:"], -1, os.RWF_APPEND)
        second.write(b"body")
        return os.pread(first.fileno(), 100, 0)


@needs_root
@pytest.mark.parametrize(
    "change_ancestor",
    [lambda path: path.chmod(0o775), lambda path: path.rename(path.with_name("moved"))],
    ids=["chmod", "rename"],
)
def test_append_follows_a_remote_append_below_a_changed_ancestor(workstation, change_ancestor):
    content = append_after_remote_append(workstation[0], change_ancestor)
    assert content == b"[a saved record]header:body"


@needs_root
def test_size_reaches_the_kernel_once_an_ancestor_is_reopened(workstation):
    cluster = workstation[0]
    directory = cluster.mounts[0] / "directory"
    create_owned(directory, OTHER_ID, 0o755)
    create_owned(directory / "log", USER_ID, 0o644, "")
    with open_descriptor(cluster.directory / "workstation/directory/log") as descriptor:
        directory.chmod(0o700)
        (directory / "log").write_text("record")
        time.sleep(1.5)
        assert get_kernel_size(descriptor) == 0
        directory.chmod(0o755)
        wait_until(lambda: get_kernel_size(descriptor) == 6, timeout_seconds=30)


@needs_root
def test_append_follows_a_remote_append_below_a_reopened_ancestor(workstation):
    try:
        content = append_after_remote_append(
            workstation[0], lambda path: path.chmod(0o700), lambda path: path.chmod(0o755)
        )
    except OSError as error:
        content = (workstation[0].mounts[0] / "directory/log").read_bytes()
        assert (error.errno, content) == (errno.ESTALE, b"[a saved record]header:")
        pytest.xfail("bug 521: the size was withheld")
    assert content == b"[a saved record]header:body"


def test_issued_credentials_are_private_and_listed(tmp_path):
    authority = tmp_path / "authority"
    run_epochfs("credential", "init", authority)
    issue_credential(authority, "alice", "--role", "client", "--users", "7,8", "--groups", "9")
    issue_credential(authority, "builder", "--role", "client", "--root")

    credentials = list_credentials(authority)

    assert (tmp_path / "alice.pem").stat().st_mode & 0o777 == 0o600
    assert (credentials["alice"]["user_ids"], credentials["alice"]["group_ids"]) == ([7, 8], [9])
    assert [row["may_act_as_root"] for row in credentials.values()] == [False, True]
    assert "users=7,8 groups=9" in run_epochfs("credential", "list", authority).stdout


def test_invalid_credential_commands_change_nothing(tmp_path):
    authority = tmp_path / "authority"
    run_epochfs("credential", "init", authority)
    issue_credential(authority, "edge", "--role", "edge")

    results = [
        run_epochfs("credential", "init", authority, check=False),
        issue_credential(authority, "edge", "--role", "edge", check=False),
        issue_credential(authority, "nobody", "--role", "client", check=False),
        issue_credential(authority, "server", "--role", "server", "--root", check=False),
    ]

    assert [result.returncode for result in results] == [1] * 4
    assert list(list_credentials(authority)) == ["edge"]


@needs_root
def test_root_on_a_workstation_gets_only_the_rights_of_its_credential(workstation):
    cluster, _ = workstation
    trusted, restricted = cluster.mounts[0], cluster.directory / "workstation"
    create_owned(trusted / "private", OTHER_ID, 0o700)
    create_owned(trusted / "private" / "file", OTHER_ID, 0o666, "secret")
    create_owned(trusted / "tmp", 0, 0o1777)
    create_owned(trusted / "tmp" / "key", OTHER_ID, 0o600, "secret")
    os.setxattr(trusted / "tmp" / "key", "user.note", b"secret")
    create_owned(trusted / "tmp" / "own", USER_ID, 0o644, "own")
    key, own = restricted / "tmp" / "key", restricted / "tmp" / "own"

    for error_number, call in [
        (errno.EACCES, (restricted / "private" / "file").read_text),
        (errno.EACCES, lambda: os.listdir(restricted / "private")),
        (errno.EACCES, key.read_text),
        (errno.EACCES, lambda: key.write_text("changed")),
        (errno.EACCES, lambda: os.getxattr(key, "user.note")),
        (errno.EPERM, key.unlink),
        (errno.EPERM, lambda: key.chmod(0o666)),
        (errno.EPERM, lambda: os.link(key, restricted / "tmp" / "link")),
        (errno.EPERM, lambda: os.chown(own, 0, 0)),
        (errno.EPERM, (restricted / "tmp" / "by_root").touch),
    ]:
        with expect_errno(error_number):
            call()

    run_epochfs("flush", restricted)
    assert sorted(os.listdir(trusted / "tmp")) == ["key", "own"]
    assert (trusted / "tmp" / "key").read_text() == "secret"


@needs_root
def test_calls_below_a_closed_ancestor_fail(workstation):
    """The descriptor skips the ancestor, as do a working directory and the option `subdir`."""
    cluster, _ = workstation
    parent = cluster.mounts[0] / "parent"
    (parent / "child").mkdir(parents=True)
    (parent / "child/file").write_text("public")
    with ExitStack() as stack:
        descriptor = os.open(cluster.directory / "workstation/parent/child", os.O_RDONLY)
        stack.callback(os.close, descriptor)
        path = Path(f"/proc/self/fd/{descriptor}")
        file = stack.enter_context(open(path / "file"))
        parent.chmod(0o700)
        for name in ("file", "new"):
            (parent / "child" / name).write_text("secret")

        for call in (path.stat, (path / "new").read_text, file.read, lambda: os.listdir(path)):
            with expect_errno(errno.EACCES):
                call()

        parent.chmod(0o755)
        assert (path / "new").read_text() == "secret"


@needs_root
@pytest.mark.parametrize("workstation", [{"capacity": "8MiB", "shards": 1}], indirect=True)
def test_a_full_file_system_does_not_change_the_error_of_a_forbidden_call(workstation):
    cluster, _ = workstation
    mount = cluster.directory / "workstation"
    create_owned(cluster.mounts[0] / "protected", 0, 0o755)
    create_owned(cluster.mounts[0] / "secret", 0, 0o600, "data")
    own = cluster.mounts[0] / "own"
    create_owned(own, USER_ID, 0o755)
    for size_bytes in (1 << 18, 1 << 12, 0):
        with expect_errno(errno.ENOSPC):
            for index in range(10_000):
                (own / f"{size_bytes}-{index}").write_bytes(os.urandom(size_bytes))
    with expect_errno(errno.ENOSPC):
        for index in range(10_000):
            os.link(own / f"{1 << 18}-0", own / str(index))

    with expect_errno(errno.EACCES):
        (mount / "protected" / ("x" * 255)).mkdir()
    with expect_errno(errno.EPERM):
        os.link(mount / "secret", mount / "own" / ("x" * 255))


@needs_root
def test_a_store_below_a_closed_ancestor_faults(workstation):
    cluster, _ = workstation
    parent = cluster.mounts[0] / "parent"
    parent.mkdir()
    create_owned(parent / "file", 0, 0o666, "......")
    with open(cluster.directory / "workstation/parent/file", "r+b") as file:
        with mmap.mmap(file.fileno(), 0) as mapping:
            process_id = os.fork()
            if process_id == 0:
                try:
                    signal.signal(signal.SIGBUS, signal.SIG_DFL)
                    mapping[:] = b"before"
                    parent.chmod(0o700)
                    mapping[:] = b"after!"
                finally:
                    os._exit(0)
            assert os.WTERMSIG(os.waitpid(process_id, 0)[1]) == signal.SIGBUS
    assert (parent / "file").read_text() == "before"


@needs_root
def test_the_owner_of_a_workstation_works_normally(workstation):
    cluster, _ = workstation
    trusted, restricted = cluster.mounts[0], cluster.directory / "workstation"
    create_owned(trusted / "home", 0, 0o711)
    create_owned(trusted / "home" / "alice", USER_ID, 0o700)
    create_owned(trusted / "drop", OTHER_ID, 0o1733)
    create_owned(trusted / "log", OTHER_ID, 0o622, "first\n")
    script = """set -e
        cd -P home/alice
        mkdir -p tree/a/b && echo text > tree/a/b/file && ln tree/a/b/file tree/link
        chmod 555 tree/a && tar cf archive.tar tree && mkdir copy && tar xpf archive.tar -C copy
        chmod -R u+w tree && mv tree/a/b moved && rm -r tree
        cp moved/file ../../drop/report && echo second >> ../../log"""

    result = run_as_user(restricted, script)

    assert (result.returncode, result.stderr) == (0, "")
    run_epochfs("flush", restricted)
    assert (trusted / "home/alice/copy/tree/a/b/file").read_text() == "text\n"
    assert (trusted / "drop" / "report").read_text() == "text\n"
    assert (trusted / "log").read_text() == "first\nsecond\n"
    cluster.check_file_system(0)


@needs_root
def test_status_shows_paths_only_to_the_owner_of_a_workstation(workstation):
    cluster, _ = workstation
    create_owned(cluster.mounts[0] / "home", USER_ID, 0o700)
    restricted = cluster.directory / "workstation"
    assert run_as_user(restricted, "ls home").returncode == 0

    def get_holders(user_id):
        # The descriptor admits a user who may not search the directories of the program.
        with open(EPOCHFS, "rb") as program:
            command = [f"/proc/self/fd/{program.fileno()}", "status", "--json", restricted / "home"]
            output = subprocess.check_output(command, user=user_id, pass_fds=[program.fileno()])
        return json.loads(output)["holders"]

    assert get_holders(USER_ID)["path"] == "home"
    assert get_holders(OTHER_ID) is None


def is_listing_denied(path):
    try:
        os.listdir(path)
    except PermissionError:
        return True
    return False


@needs_root
def test_revocation_ends_a_mount_and_outlasts_a_restart(workstation):
    cluster, process = workstation
    authority, restricted = cluster.directory / "authority", cluster.directory / "workstation"
    ids = {name: row["credential_id"] for name, row in list_credentials(authority).items()}
    assert "never issued" in revoke_credential(cluster, 1).stderr
    assert "uses ID" in revoke_credential(cluster, ids["server-0"]).stderr
    assert "may act as root" in revoke_credential(cluster, ids["admin"], "alice.pem").stderr
    assert not is_listing_denied(restricted)

    assert revoke_credential(cluster, ids["alice"]).returncode == 0

    wait_until(lambda: is_listing_denied(restricted))
    revoked = [name for name, row in list_credentials(authority).items() if row["is_revoked"]]
    assert revoked == ["alice"]
    stop_mount(process)
    cluster.down()
    cluster.up()
    result = run_epochfs(*get_mount_arguments(cluster), check=False)
    assert result.returncode == 1
    assert f"credential_id={ids['alice']} is revoked" in result.stderr
    assert os.listdir(cluster.mounts[0]) == []


def test_revoked_edge_is_unused_until_it_has_a_new_credential(start_cluster):
    cluster = start_cluster(servers=3, mounts=2, rtt="2ms", lease="4s")
    authority = cluster.directory / "authority"

    def wait_for_edge_count(expected_count):
        wait_until(lambda: cluster.get_status(0)["edges"]["connected_count"] == expected_count)

    wait_for_edge_count(3)
    result = revoke_credential(cluster, list_credentials(authority)["edge-0"]["credential_id"])
    assert result.returncode == 0, result.stderr
    wait_for_edge_count(2)
    assert cluster.get_status(0)["edges"]["is_attached"]

    (cluster.mounts[0] / "directory").mkdir()
    (cluster.mounts[0] / "directory" / "file").write_text("saved")
    cluster.kill_node("mount-0")
    assert (cluster.mounts[1] / "directory" / "file").read_text() == "saved"

    cluster.kill_node("edge-0")
    issue_credential(authority, "new-edge", "--role", "edge")
    (cluster.directory / "new-edge.pem").replace(cluster.directory / "credentials" / "edge-0.pem")
    cluster.up()
    wait_for_edge_count(3)
