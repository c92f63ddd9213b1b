"""Callers with signals, other namespaces and descriptors whose close sends no request."""

import errno
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Barrier
from uuid import uuid4

import pytest
from conftest import run_cluster
from harness import TIMEOUT_SECONDS
from posix_support import (
    FILE_CAPABILITY,
    USER_ID,
    make_user_command,
    needs_root,
    run_as_user,
)

GROUP_ID = 4400


@pytest.fixture(scope="module")
def holding_cluster(tmp_path_factory):
    """A cluster in which only a save sends an epoch."""
    options = {"servers": 1, "edges": 0, "mounts": 1, "mount_options": "fold_time=1h"}
    with run_cluster(tmp_path_factory.mktemp("holding_cluster"), rtt="10ms", **options) as cluster:
        yield cluster


def is_saved(cluster):
    backlog = cluster.get_status(0)["backlog"]
    return backlog["accepted_sequence"] == backlog["saved_sequence"]


@pytest.mark.parametrize("create_object", [os.mknod, os.mkdir])
@pytest.mark.parametrize(
    "change_object",
    [
        lambda target: os.chmod(target, 0o700),
        lambda target: os.chown(target, os.getuid(), -1),
        lambda target: os.utime(target, (1, 1)),
        lambda target: os.setxattr(target, "user.name", b"new"),
        lambda target: os.removexattr(target, "user.name"),
    ],
    ids=["chmod", "chown", "utimens", "setxattr", "removexattr"],
)
def test_a_change_through_a_read_only_descriptor_is_saved_by_its_close(
    holding_cluster, create_object, change_object
):
    path = holding_cluster.mounts[0] / uuid4().hex
    create_object(path)
    os.setxattr(path, "user.name", b"old")
    descriptor = os.open(path, os.O_RDONLY)
    change_object(descriptor)
    os.close(descriptor)
    assert is_saved(holding_cluster)


@pytest.mark.parametrize("access_mode", [os.O_RDONLY, os.O_WRONLY, os.O_RDWR])
def test_a_truncating_open_is_saved_by_its_close(holding_cluster, access_mode):
    path = holding_cluster.mounts[0] / uuid4().hex
    path.write_text("data")
    os.close(os.open(path, access_mode | os.O_TRUNC))
    assert is_saved(holding_cluster)
    assert path.read_text() == ""


@pytest.mark.parametrize("access_mode", [os.O_RDONLY, os.O_WRONLY, os.O_RDWR])
def test_the_close_after_a_truncating_open_saves_later_mutations(holding_cluster, access_mode):
    path = holding_cluster.mounts[0] / uuid4().hex
    path.write_text("data")
    descriptor = os.open(path, access_mode | os.O_TRUNC)
    path.with_suffix(".directory").mkdir()
    os.close(descriptor)
    assert is_saved(holding_cluster)


def test_a_truncating_open_for_writing_waits_for_no_save_while_a_reader_is_open(holding_cluster):
    path = holding_cluster.mounts[0] / uuid4().hex
    path.write_text("data")
    # Another process holds the descriptors, because each child of this one would close a copy.
    command = ["sh", "-c", 'exec 3<"$0" 4>"$0"; echo; read -r line', path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"\n"
        assert not is_saved(holding_cluster)


@needs_root
@pytest.mark.parametrize("create_object", [os.mknod, os.mkdir])
def test_a_change_through_a_path_waits_for_no_save(holding_cluster, create_object):
    path = holding_cluster.mounts[0] / uuid4().hex
    create_object(path)
    descriptor = os.open(path, os.O_RDONLY)
    os.chmod(path, 0o700)
    os.utime(path, (1, 1))
    os.setxattr(path, "user.name", b"new")
    os.close(descriptor)
    assert not is_saved(holding_cluster)


SIGNALED_WRITER = """
import ctypes, os, signal, sys
signal.signal(int(sys.argv[1]), lambda *_: None)
print(flush=True)
libc = ctypes.CDLL(None)  # Unlike the os module, it repeats no call after EINTR.
for index, access_mode in enumerate([os.O_WRONLY, os.O_RDWR] * 3):
    descriptor = libc.open(b"log", access_mode | os.O_CREAT | os.O_APPEND | os.O_DSYNC, 0o644)
    assert libc.write(descriptor, b"%d" % index, 1) == 1
    assert libc.fchmod(descriptor, 0o600) == 0
    assert libc.close(descriptor) == 0
signal.signal(int(sys.argv[1]), signal.SIG_IGN)
"""


@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGINT, signal.SIGTERM])
def test_a_handled_signal_fails_no_call(holding_cluster, signal_number):
    directory = holding_cluster.mounts[0] / uuid4().hex
    directory.mkdir()
    command = [sys.executable, "-c", SIGNALED_WRITER, str(signal_number.value)]
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE) as writer:
        writer.stdout.readline()
        while writer.poll() is None:
            writer.send_signal(signal_number)
            time.sleep(0.002)
    assert writer.returncode == 0
    assert (directory / "log").read_text() == "012345"


# With only an O_PATH descriptor the kernel keeps the old owner, so the daemon must check the call.
CHANGE_MODE_AFTER_INPUT = """
import os, sys
descriptor = os.open("file", os.O_PATH)
print(flush=True)
input()
try:
    os.chmod(f"/proc/self/fd/{descriptor}", 0o2666)
except OSError as error:
    sys.exit(error.errno)
"""


def change_mode_after_chown(directories, prefix, user_id, group_id):
    """Returns the errno of a chmod on mount 1, which opened the file before mount 0's chown."""
    command = [*prefix, "/usr/bin/python3", "-c", CHANGE_MODE_AFTER_INPUT]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, cwd=directories[1], **pipes) as process:
        assert process.stdout.readline() == b"\n"
        os.chown(directories[0] / "file", user_id, group_id)
        process.communicate(b"\n", TIMEOUT_SECONDS)
    return process.returncode


@needs_root
def test_fchmod_sets_no_set_group_id_bit_for_a_new_group_of_others(directories):
    path = directories[0] / "file"
    path.touch(0o600)
    os.chown(path, USER_ID, USER_ID)
    assert change_mode_after_chown(directories, make_user_command(), USER_ID, GROUP_ID) == 0
    assert path.stat().st_mode & 0o7777 == 0o666


@needs_root
@pytest.mark.parametrize(
    ("user_id", "prefix"),
    [
        (USER_ID, make_user_command("unshare", "--user", "--map-root-user")),
        (0, ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]),
    ],
    ids=["user_namespace", "root_without_capabilities"],
)
def test_only_real_capabilities_override_a_new_owner(directories, user_id, prefix):
    path = directories[0] / "file"
    path.touch(0o600)
    os.chown(path, user_id, user_id)
    assert change_mode_after_chown(directories, prefix, USER_ID + 1, USER_ID + 1) == errno.EPERM
    assert path.stat().st_mode & 0o777 == 0o600


# Answers each input line with the result of access. The child process keeps a GETATTR from taking
# effect, because each of its writes overtakes that request.
ACCESS_CHECKER = """
import os, signal, sys
descriptor = os.open("file", os.O_WRONLY)
child_id = os.fork()
while child_id == 0:
    os.pwrite(descriptor, b"x", 0)
os.close(descriptor)
for line in sys.stdin:
    print(os.access("file", os.R_OK), flush=True)
os.kill(child_id, signal.SIGKILL)
os.wait()
"""


@needs_root
def test_access_follows_a_chmod_beside_constant_writes(directories):
    path = directories[0] / "file"
    path.write_bytes(b"x")
    path.chmod(0o666)
    command = make_user_command("/usr/bin/python3", "-Ic", ACCESS_CHECKER)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen(command, cwd=directories[1], **pipes) as checker:
        for mode, expected in [(0o666, b"True\n"), (0o622, b"False\n")] * 40:
            path.chmod(mode)
            checker.stdin.write(b"\n")
            assert checker.stdout.readline() == expected


@needs_root
@pytest.mark.parametrize("create_object", [os.mkdir, os.mknod])
def test_one_of_two_equal_renames_succeeds(directories, create_object):
    barrier = Barrier(2, timeout=TIMEOUT_SECONDS)

    def claim_job(directory, delay_seconds):
        (directory / "job").stat()
        barrier.wait()
        time.sleep(delay_seconds)
        try:
            (directory / "job").rename(directory / "claimed")
        except FileNotFoundError:
            return False
        return True

    with ThreadPoolExecutor(2) as executor:
        for index in range(12):
            paths = [root / str(index) for root in directories]
            paths[0].mkdir()
            create_object(paths[0] / "job")
            expected_id = (paths[0] / "job").stat().st_ino
            assert sum(executor.map(claim_job, paths, [0, index * 0.002])) == 1
            assert [(path / "claimed").stat().st_ino for path in paths] == [expected_id] * 2


@needs_root
def test_user_0_without_capabilities_lists_no_trusted_attribute(directories):
    os.setxattr(directories[0], "trusted.name", b"value")
    prefix = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
    command = [*prefix, "/usr/bin/python3", "-Ic", "import os; print(os.listxattr('.'))"]
    output = subprocess.check_output(command, cwd=directories[1], text=True)
    assert output == "[]\n"


@needs_root
def test_user_0_without_capabilities_keeps_no_set_id_bit(directories):
    path = directories[0] / "file"
    path.write_bytes(b"data")
    prefix = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
    for script in [
        "truncate -s 1 file",
        ": >file",
        "echo 1<>file",
        "echo >>file",
        "fallocate -l 9 file",
    ]:
        path.chmod(0o6755)
        subprocess.run([*prefix, "sh", "-c", script], cwd=directories[1], check=True)
        assert path.stat().st_mode & 0o7777 == 0o755, script


@needs_root
def test_a_refused_chown_keeps_the_file_capabilities(directories):
    path = directories[0] / "file"
    path.touch()
    path.chmod(0o4755)
    os.setxattr(path, "security.capability", FILE_CAPABILITY)
    script = """/usr/bin/python3 -Ic 'import os; os.chown("file", -1, -1)'"""
    assert "Operation not permitted" in run_as_user(directories[0], script).stderr
    assert os.getxattr(path, "security.capability") == FILE_CAPABILITY


CONSTANT_WRITER = """
import os
descriptor = os.open("file", os.O_WRONLY)
print(flush=True)
while True:
    os.pwrite(descriptor, b"x", 0)
"""


@needs_root
def test_chmod_accepts_the_new_owner_beside_constant_writes(directories):
    path = directories[0] / "file"
    path.write_bytes(b"x")
    script = """/usr/bin/python3 -Ic 'import os; os.chmod("file", 0o600)'"""
    errors = ""
    directory = directories[1]
    command = [sys.executable, "-Ic", CONSTANT_WRITER]
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE) as writer:
        try:
            assert writer.stdout.readline() == b"\n"
            for _ in range(20):
                os.chown(path, 0, -1)
                (directory / "file").stat()
                os.chown(path, USER_ID, -1)
                errors += run_as_user(directory, script).stderr
        finally:
            writer.kill()
    assert errors == ""
