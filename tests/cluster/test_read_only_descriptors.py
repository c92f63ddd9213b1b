"""Read-only descriptors of a file that is opened repeatedly, and their close."""

import errno
import fcntl
import os
import subprocess
from contextlib import ExitStack

import pytest
from harness import wait_until
from posix_support import expect_errno, get_mount_status


@pytest.fixture
def open_repeatedly():
    """Returns a function that opens a path ten times, and keeps the last descriptor."""
    with ExitStack() as stack:

        def open_file(path):
            for _ in range(9):
                open(path, "rb").close()
            return stack.enter_context(open(path, "rb", buffering=0))

        yield open_file


def test_descriptor_follows_changes_and_outlives_its_name(directories, open_repeatedly):
    writer, reader = (path / "file" for path in directories)
    writer.write_bytes(b"old")
    file = open_repeatedly(reader)
    assert file.read() == b"old"
    writer.write_bytes(b"new and longer")
    writer.unlink()
    assert os.pread(file.fileno(), 100, 0) == b"new and longer"


def test_close_removes_a_lock(directories, open_repeatedly):
    (directories[0] / "file").touch()
    file = open_repeatedly(directories[1] / "file")
    fcntl.flock(file, fcntl.LOCK_EX)
    with open(directories[0] / "file") as other:
        with expect_errno(errno.EWOULDBLOCK):
            fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
        file.close()
        fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_close_of_a_later_descriptor_removes_a_record_lock(directories):
    first, second = (path / "file" for path in directories)
    with open(first, "w") as holder, open(second, "w") as other:
        for _ in range(10):
            open(first).close()
        fcntl.lockf(holder, fcntl.LOCK_EX)
        open(first).close()
        fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_fchmod_is_saved(directories, open_repeatedly):
    def get_save_count():
        return get_mount_status(directories[0])["probes"].get("fuse.descriptor_change_saved", 0)

    (directories[0] / "file").touch()
    file = open_repeatedly(directories[0] / "file")
    save_count = get_save_count()
    os.fchmod(file.fileno(), 0o600)
    assert get_save_count() == save_count + 1


@pytest.mark.thread_sanitizer
def test_requests_are_served_while_the_load_changes(start_cluster):
    all_cpus = os.sched_getaffinity(0)
    with ExitStack() as stack:
        stack.callback(os.sched_setaffinity, 0, all_cpus)
        os.sched_setaffinity(0, sorted(all_cpus)[-2:])
        cluster = start_cluster(servers=1, edges=0, rtt="1ms")
        writer, reader = (mount / "file" for mount in cluster.mounts)

        def copy_and_get_probes():
            if os.getloadavg()[0] > 2.5 * os.cpu_count():
                pytest.skip("an overloaded machine activates no worker per CPU")
            content = os.urandom(200_000)
            writer.write_bytes(content)
            assert [reader.read_bytes() for _ in range(5)] == [content] * 5
            return cluster.get_status(1)["probes"]

        with ExitStack() as load:
            for _ in range(4):
                loop = load.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
                load.callback(loop.kill)
            wait_until(lambda: "fuse.cpu_workers_activated" in copy_and_get_probes())
            copy_and_get_probes()
        for _ in range(10):
            copy_and_get_probes()
