"""Files that stay open while the session of their mount expires."""

import errno
import os
import signal

import pytest
from harness import is_daemon_stopped, run_epochfs, wait_until
from posix_support import add_mount, get_mount_status


def read_deleted_file(writer, reader, is_during_expiry):
    """Returns what a descriptor on `reader` reads after `writer` has deleted its file."""
    (writer / "file").write_bytes(b"x" * 4096)
    (writer / "other").touch()
    with open(reader / "file", "rb", buffering=0) as file:
        (reader / "other").stat()
        status = get_mount_status(reader)
        old_ids = (None, 0, status["session"]["session_id"])
        os.kill(status["daemon_pid"], signal.SIGSTOP)
        try:
            wait_until(lambda: is_daemon_stopped(status["daemon_pid"]))
            (writer / "other").unlink()  # Waits for the expiry.
            if is_during_expiry:
                (writer / "file").unlink()
        finally:
            os.kill(status["daemon_pid"], signal.SIGCONT)
        wait_until(lambda: get_mount_status(reader)["session"]["session_id"] not in old_ids)
        wait_until(lambda: get_mount_status(reader)["blocked_operation_count"] == 0)
        (writer / "file").unlink(missing_ok=True)
        run_epochfs("flush", writer)
        try:
            return file.read(1)
        except OSError as error:
            return errno.errorcode[error.errno]


def test_a_new_session_protects_open_files_without_open_requests(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, edges=0, mounts=1, rtt="2ms", lease="3s")
    with add_mount(cluster, tmp_path, "ro,open_requests=off") as reader:
        assert read_deleted_file(cluster.mounts[0], reader, is_during_expiry=False) == b"x"


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="bug 61: ESTALE")
def test_a_file_that_is_deleted_between_two_sessions_stays_readable(start_cluster):
    cluster = start_cluster(servers=1, edges=0, rtt="2ms", lease="3s")
    if read_deleted_file(*cluster.mounts, is_during_expiry=True) == "ESTALE":
        pytest.fail("the read failed with ESTALE")
