"""flock and fcntl locks, on one mount and across two."""

import errno
import fcntl
import mmap
import os
import signal
import sqlite3
import struct
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from contextlib import closing, contextmanager

import pytest
from harness import TIMEOUT_SECONDS, run_epochfs, wait_until
from posix_support import expect_errno

FLOCK_FORMAT = "hhqqi4x"

on_each_mount = pytest.mark.parametrize("mount_index", [0, 1])


@pytest.fixture
def paths(directories):
    """One new file, as its paths on mount 0 and mount 1."""
    (directories[0] / "file").write_text("0")
    return [directory / "file" for directory in directories]


def call_fcntl(file, command, lock_type, start=0, length=0):
    """Returns the type, start, length and pid that the call leaves in its struct flock."""
    argument = struct.pack(FLOCK_FORMAT, lock_type, os.SEEK_SET, start, length, 0)
    lock_type, _, *rest = struct.unpack(FLOCK_FORMAT, fcntl.fcntl(file, command, argument))
    return lock_type, *rest


def find_conflict(path, start=0, length=0):
    with open(path, "r+") as file:
        return call_fcntl(file, fcntl.F_OFD_GETLK, fcntl.F_WRLCK, start, length)


def is_unlocked(path):
    return find_conflict(path)[0] == fcntl.F_UNLCK


@contextmanager
def run_holder(path, statement):
    """Runs `statement` in a process that has opened `path` as `file`, and kills it afterwards."""
    script = f"import fcntl, sys\nfile = open(sys.argv[1], 'r+')\n{statement}\nprint()\ninput()"
    command = [sys.executable, "-uc", script, path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == b"\n"
            yield process
        finally:
            process.kill()


@on_each_mount
def test_flock_modes_conflict_on_read_only_descriptors(paths, mount_index):
    with open(paths[0]) as holder, open(paths[mount_index]) as other:
        fcntl.flock(holder, fcntl.LOCK_EX)
        with expect_errno(errno.EAGAIN):
            fcntl.flock(other, fcntl.LOCK_SH | fcntl.LOCK_NB)
        fcntl.flock(holder, fcntl.LOCK_SH)
        fcntl.flock(other, fcntl.LOCK_SH | fcntl.LOCK_NB)
        with expect_errno(errno.EAGAIN):
            fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
        fcntl.flock(holder, fcntl.LOCK_UN)
        fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)


@on_each_mount
def test_flock_and_fcntl_are_independent(paths, mount_index):
    with run_holder(paths[0], "fcntl.flock(file, fcntl.LOCK_EX)"):
        with open(paths[mount_index], "r+") as file:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


@on_each_mount
def test_byte_ranges_conflict_and_are_reported(paths, mount_index):
    with run_holder(paths[0], "fcntl.lockf(file, fcntl.LOCK_EX, 10, 100)") as holder:
        expected_pid = holder.pid if mount_index == 0 else 0
        with open(paths[mount_index], "r+") as file:
            conflict = call_fcntl(file, fcntl.F_GETLK, fcntl.F_RDLCK, 105, 1)
            assert conflict == (fcntl.F_WRLCK, 100, 10, expected_pid)
            call_fcntl(file, fcntl.F_SETLK, fcntl.F_WRLCK, 0, 100)
            call_fcntl(file, fcntl.F_SETLK, fcntl.F_RDLCK, 110, 0)
            with expect_errno(errno.EAGAIN):
                call_fcntl(file, fcntl.F_SETLK, fcntl.F_RDLCK, 109, 1)
            assert find_conflict(paths[1 - mount_index], 2**63 - 1, 1)[:3] == (
                fcntl.F_RDLCK,
                110,
                0,
            )


@pytest.mark.parametrize("open_mode", ["r", "r+"])
def test_closing_another_descriptor_removes_a_posix_lock(paths, open_mode):
    with open(paths[0], "r+") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        assert not is_unlocked(paths[1])
        open(paths[0], open_mode).close()
        assert is_unlocked(paths[1])


@pytest.mark.parametrize("command", [fcntl.F_SETLK, fcntl.F_OFD_SETLK])
def test_closing_a_read_only_descriptor_removes_its_lock(paths, command):
    with open(paths[0]) as file:
        call_fcntl(file, command, fcntl.F_RDLCK)
        assert not is_unlocked(paths[1])
    wait_until(lambda: is_unlocked(paths[1]))


def test_an_open_file_description_lock_lasts_until_the_last_close(paths):
    with open(paths[0], "r+") as file:
        call_fcntl(file, fcntl.F_OFD_SETLK, fcntl.F_WRLCK)
        os.close(os.dup(file.fileno()))
        assert not is_unlocked(paths[0])
        assert not is_unlocked(paths[1])
    wait_until(lambda: is_unlocked(paths[1]))


@on_each_mount
@pytest.mark.parametrize("function_name", ["flock", "lockf"])
def test_a_waiter_gets_the_lock_of_a_killed_process(paths, mount_index, function_name):
    with ThreadPoolExecutor() as executor, open(paths[mount_index], "r+") as file:
        with run_holder(paths[0], f"fcntl.{function_name}(file, fcntl.LOCK_EX)"):
            waiter = executor.submit(getattr(fcntl, function_name), file, fcntl.LOCK_EX)
            with pytest.raises(TimeoutError):
                waiter.result(0.3)
        waiter.result(TIMEOUT_SECONDS)


@on_each_mount
def test_a_handled_signal_interrupts_a_wait(paths, mount_index):
    with run_holder(paths[0], "fcntl.flock(file, fcntl.LOCK_EX)"):
        command = ["flock", "--timeout=0.2", "--conflict-exit-code=42", paths[mount_index], "true"]
        assert subprocess.run(command, timeout=TIMEOUT_SECONDS).returncode == 42
    subprocess.run(["flock", paths[1 - mount_index], "true"], timeout=TIMEOUT_SECONDS, check=True)


def test_a_directory_lock_excludes_processes_on_the_same_mount(directories):
    command = ["flock", directories[0], "flock", "-n", "-E42", directories[0], "true"]
    assert subprocess.run(command, timeout=TIMEOUT_SECONDS).returncode == 42


@pytest.mark.thread_sanitizer
def test_increments_under_flock_are_not_lost(paths):
    def increment_counter(path):
        for _ in range(15):
            with open(path, "r+") as file:
                fcntl.flock(file, fcntl.LOCK_EX)
                value = int(os.pread(file.fileno(), 16, 0))
                os.pwrite(file.fileno(), b"%d" % (value + 1), 0)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(increment_counter, paths * 2))
    assert [path.read_text() for path in paths] == ["60", "60"]


def test_two_mounts_share_a_sqlite_database(directories):
    def connect_to_database(directory):
        return closing(sqlite3.connect(directory / "db", TIMEOUT_SECONDS, isolation_level=None))

    def append_rows(directory):
        with connect_to_database(directory) as database:
            for _ in range(15):
                database.execute("BEGIN IMMEDIATE")
                (row_count,) = database.execute("SELECT count(*) FROM log").fetchone()
                database.execute("INSERT INTO log VALUES (?, zeroblob(3000))", (row_count,))
                database.execute("COMMIT")

    with connect_to_database(directories[0]) as database:
        assert database.execute("PRAGMA journal_mode").fetchall() == [("delete",)]
        database.execute("CREATE TABLE log (number, padding)")
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(append_rows, directories * 2))
    for directory in directories:
        with connect_to_database(directory) as database:
            assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
            numbers = [number for (number,) in database.execute("SELECT number FROM log")]
            assert numbers == list(range(60))


def test_a_descriptor_whose_lock_expired_fails_with_eio(start_cluster):
    cluster = start_cluster(rtt="10ms", lease="4s")
    path, other_path = (mount / "file" for mount in cluster.mounts)
    path.write_text("old")
    cluster.flush(0)
    locked_descriptor = os.open(path, os.O_RDWR)
    with open(path) as unlocked_file, open(other_path, "r+") as other_file:
        fcntl.flock(locked_descriptor, fcntl.LOCK_EX)
        cluster.signal_node("mount-0", signal.SIGSTOP)
        try:
            fcntl.flock(other_file, fcntl.LOCK_EX)
            os.pwrite(other_file.fileno(), b"new", 0)
        finally:
            cluster.signal_node("mount-0", signal.SIGCONT)
        with expect_errno(errno.EIO):
            os.write(locked_descriptor, b"bad")
        with expect_errno(errno.EIO):
            os.close(locked_descriptor)
        assert unlocked_file.read() == "new"


def expire_mount(cluster, lock_path):
    """Pauses mount 0 until mount 1 has taken its lock."""
    cluster.signal_node("mount-0", signal.SIGSTOP)
    try:
        with open(lock_path, "r+") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            fcntl.lockf(file, fcntl.LOCK_EX)
    finally:
        cluster.signal_node("mount-0", signal.SIGCONT)


LOCK_HOLDER = """
import errno, fcntl, os, subprocess, sys
lock_file = open("lock", "r+")
getattr(fcntl, sys.argv[1])(lock_file, fcntl.LOCK_EX)
descriptor = os.open("protected", os.O_WRONLY)
if sys.argv[2] == "daemon" and os.fork() != 0:
    os._exit(0)
print(flush=True)
input()
for change_file in (
    lambda: os.write(descriptor, b"bad"),
    lambda: os.posix_fallocate(descriptor, 0, 100),
    lambda: os.open("protected", os.O_WRONLY | os.O_TRUNC),
    lambda: os.chmod("protected", 0),
    lambda: os.setxattr("protected", "user.name", b""),
    lambda: os.rename("protected", "renamed"),
    lambda: os.unlink("protected"),
    lambda: os.mkdir("created"),
):
    try:
        change_file()
        sys.exit("a change succeeded")
    except OSError as error:
        assert error.errno == errno.EIO, error
assert subprocess.run(["rm", "protected"]).returncode != 0
assert open("protected").read() == "old"
print(flush=True)
input()
try:
    lock_file.close()
except OSError:
    os.mkdir("after_close")
"""


@pytest.mark.parametrize(
    ("function_name", "kind"), [("flock", "direct"), ("lockf", "direct"), ("flock", "daemon")]
)
def test_a_process_that_lost_its_lock_changes_no_file(start_cluster, function_name, kind):
    cluster = start_cluster(servers=1, rtt="10ms", lease="3s")
    mount = cluster.mounts[0]
    (mount / "lock").touch()
    (mount / "protected").write_text("old")
    cluster.flush(0)
    command = [sys.executable, "-c", LOCK_HOLDER, function_name, kind]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen(command, cwd=mount, **pipes) as holder:
        assert holder.stdout.readline() == b"\n"
        expire_mount(cluster, cluster.mounts[1] / "lock")
        holder.stdin.write(b"\n")
        assert holder.stdout.readline() == b"\n"
        (mount / "unrelated").write_text("Other processes continue.")
        holder.communicate(b"\n", TIMEOUT_SECONDS)
    assert sorted(os.listdir(mount)) == ["after_close", "lock", "protected", "unrelated"]
    assert (cluster.mounts[1] / "protected").read_text() == "old"


# The write-back of the store would follow the close of the locked file.
MAPPING_LOCK_HOLDER = """
import contextlib, fcntl, mmap, os, sys
file = open("protected", "r+b", buffering=0)
mapping = mmap.mmap(file.fileno(), 0)
if sys.argv[1] == "inherited" and os.fork() != 0:
    os.kill(os.getpid(), os.WTERMSIG(os.wait()[1]))
    sys.exit()
lock_file = open("lock")
fcntl.flock(lock_file, fcntl.LOCK_EX)
assert mapping[:] == b"old"
print(flush=True)
input()
with contextlib.suppress(OSError):
    open("protected", "r+b")
    sys.exit("a read-write open succeeded")
if sys.argv[1] == "after_read":
    assert file.read(3) == b"old"
mapping[:] = b"bad"
lock_file.close()
try:
    mapping.flush()
except OSError as error:
    sys.exit(error.errno)
"""


@pytest.mark.parametrize("kind", ["own", "inherited", "after_read"])
def test_a_process_that_lost_its_lock_cannot_store_to_a_mapping(start_cluster, kind):
    cluster = start_cluster(servers=1, rtt="10ms", lease="3s")
    mount = cluster.mounts[0]
    (mount / "lock").touch()
    (mount / "protected").write_text("old")
    cluster.flush(0)
    command = ["prlimit", "--core=0", sys.executable, "-c", MAPPING_LOCK_HOLDER, kind]
    with subprocess.Popen(
        command, cwd=mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as holder:
        assert holder.stdout.readline() == b"\n"
        expire_mount(cluster, cluster.mounts[1] / "lock")
        holder.communicate(b"\n", TIMEOUT_SECONDS)
    if holder.returncode != -signal.SIGBUS:  # The store has reached the page that the read filled.
        assert (kind, holder.returncode) == ("after_read", errno.EIO)
        run_epochfs("recover", mount)
    assert [(path / "protected").read_text() for path in cluster.mounts] == ["old", "old"]
    with open(mount / "protected", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:] = b"new"
    assert (cluster.mounts[1] / "protected").read_text() == "new"


MAPPING_READER = """
import mmap
file = open("protected", "r+b")
assert mmap.mmap(file.fileno(), 0)[:] == b"old"
"""


@pytest.mark.xfail(
    raises=subprocess.CalledProcessError, strict=True, reason="bug 88: the reader gets SIGBUS"
)
def test_a_lost_lock_does_not_affect_the_mapping_of_another_process(start_cluster):
    cluster = start_cluster(servers=1, rtt="10ms", lease="3s")
    mount = cluster.mounts[0]
    (mount / "lock").touch()
    (mount / "protected").write_text("old")
    cluster.flush(0)
    python = ["prlimit", "--core=0", sys.executable, "-c"]
    command = [*python, MAPPING_LOCK_HOLDER, "own"]
    with subprocess.Popen(
        command, cwd=mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as holder:
        try:
            assert holder.stdout.readline() == b"\n"
            expire_mount(cluster, cluster.mounts[1] / "lock")
            subprocess.run(
                [*python, MAPPING_READER], cwd=mount, check=True, timeout=TIMEOUT_SECONDS
            )
        finally:
            holder.kill()


@pytest.mark.parametrize(
    "create_lock",
    [os.mknod, os.mkdir, lambda path: os.link(path.with_name("seed"), path)],
    ids=["exclusive_create", "mkdir", "link"],
)
def test_no_change_follows_a_discarded_lock_file(start_cluster, create_lock):
    cluster = start_cluster(servers=1, edges=0, rtt="10ms", lease="4s")
    first, second = (mount / "directory" for mount in cluster.mounts)
    first.mkdir()
    (first / "seed").touch()
    (first / "protected").write_text("old")
    cluster.flush(0)
    cluster.partition("mount-0")
    create_lock(first / "lock")
    create_lock(second / "lock")
    cluster.heal()
    with expect_errno(errno.EIO):
        (first / "protected").write_text("bad")
    with expect_errno(errno.EIO):
        (first / "lock").rename(first / "released")
    assert (second / "protected").read_text() == "old"
    run_epochfs("recover", cluster.mounts[0])


def test_a_cycle_of_waits_on_one_mount_fails_with_edeadlk(shared_cluster, paths):
    statement = "for start in 1, 0: fcntl.lockf(file, fcntl.LOCK_EX, 1, start); print()"
    with open(paths[0], "r+") as file:
        fcntl.lockf(file, fcntl.LOCK_EX, 1, 0)
        with run_holder(paths[0], statement) as holder:
            wait_until(lambda: shared_cluster.get_status(0)["blocked_operation_count"] == 1)
            with expect_errno(errno.EDEADLK):
                fcntl.lockf(file, fcntl.LOCK_EX, 1, 1)
            fcntl.lockf(file, fcntl.LOCK_UN)
            assert holder.stdout.readline() == b"\n"


def test_a_cycle_of_open_file_description_locks_is_no_deadlock(paths):
    with ThreadPoolExecutor() as pool, open(paths[0], "r+") as one, open(paths[0], "r+") as two:
        call_fcntl(one, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 0, 1)
        call_fcntl(two, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 1, 1)
        waiters = [
            pool.submit(call_fcntl, file, fcntl.F_OFD_SETLKW, fcntl.F_WRLCK, start, 1)
            for file, start in [(one, 1), (two, 0)]
        ]
        assert not wait(waiters, timeout=0.5).done
        call_fcntl(one, fcntl.F_OFD_SETLK, fcntl.F_UNLCK, 0, 1)
        waiters[1].result(TIMEOUT_SECONDS)
        call_fcntl(two, fcntl.F_OFD_SETLK, fcntl.F_UNLCK)
        waiters[0].result(TIMEOUT_SECONDS)


def relock_repeatedly(path):
    descriptor = os.open(path, os.O_CREAT)
    for _ in range(5000):
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        next_descriptor = os.open(path, os.O_RDONLY)
        os.close(descriptor)
        descriptor = next_descriptor
    os.close(descriptor)


def test_a_lock_is_free_as_soon_as_close_returns(directories):
    """close does not wait for the RELEASE request, and a busy mount has several worker threads."""
    with ProcessPoolExecutor(16) as executor:
        list(executor.map(relock_repeatedly, [directories[0] / str(index) for index in range(16)]))
