"""A descriptor that was opened without the lock of the handlers behaves like any other."""

import errno
import fcntl
import os
import subprocess
from contextlib import ExitStack

import pytest
from harness import wait_until
from posix_support import expect_errno, get_mount_status


def get_delegated_count(path):
    return get_mount_status(path.parent)["kernel"]["delegated_request_count"]


@pytest.fixture
def open_delegated():
    """Returns a function that opens a path until a delegation answers the request."""
    with ExitStack() as stack:

        def open_file(path):
            delegated_count = get_delegated_count(path)
            files = []

            def is_next_open_delegated():
                files.append(stack.enter_context(open(path, "rb", buffering=0)))
                return get_delegated_count(path) > delegated_count

            wait_until(is_next_open_delegated)
            for file in files[:-1]:
                file.close()
            return files[-1]

        yield open_file


def test_descriptor_follows_changes_and_outlives_its_name(directories, open_delegated):
    writer, reader = (path / "file" for path in directories)
    writer.write_bytes(b"old")
    file = open_delegated(reader)
    assert file.read() == b"old"
    writer.write_bytes(b"new and longer")
    writer.unlink()
    assert os.pread(file.fileno(), 100, 0) == b"new and longer"


def test_close_removes_a_lock(directories, open_delegated):
    (directories[0] / "file").touch()
    file = open_delegated(directories[1] / "file")
    fcntl.flock(file, fcntl.LOCK_EX)
    with open(directories[0] / "file") as other:
        with expect_errno(errno.EWOULDBLOCK):
            fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
        file.close()
        fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_close_of_a_later_descriptor_removes_a_record_lock(directories):
    first, second = (path / "file" for path in directories)
    with open(first, "w") as holder, open(second, "w") as other:
        delegated_count = get_delegated_count(first)
        for _ in range(10):
            open(first).close()
        fcntl.lockf(holder, fcntl.LOCK_EX)
        open(first).close()
        fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
    assert get_delegated_count(first) > delegated_count


def test_fchmod_is_saved(directories, open_delegated):
    def get_save_count():
        return get_mount_status(directories[0])["probes"].get("fuse.descriptor_change_saved", 0)

    (directories[0] / "file").touch()
    file = open_delegated(directories[0] / "file")
    save_count = get_save_count()
    os.fchmod(file.fileno(), 0o600)
    assert get_save_count() == save_count + 1


def test_read_only_open_that_truncates_restarts_to_get_a_flush(directories):
    def get_restart_count():
        return get_mount_status(directories[0])["probes"].get("fuse.truncating_open_restarted", 0)

    (directories[0] / "file").write_text("data")
    restart_count = get_restart_count()
    for flags in [0] * 10 + [os.O_TRUNC]:
        os.close(os.open(directories[0] / "file", os.O_RDONLY | flags))
    assert get_restart_count() == restart_count + 1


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
