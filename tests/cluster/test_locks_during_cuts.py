"""Lock calls and closes that must not wait for the end of a cut."""

import fcntl
import os
import signal
import struct
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from harness import TIMEOUT_SECONDS, wait_until
from posix_support import add_mount, needs_root

pytestmark = needs_root

CLUSTER_OPTIONS = {"servers": 1, "edges": 0, "rtt": "2ms", "lease": "5min"}

INTERRUPTED_UPGRADE = """
import fcntl, os, signal, sys
signal.signal(signal.SIGALRM, lambda *_: os._exit(42))
signal.setitimer(signal.ITIMER_REAL, 1, 1)
fcntl.fcntl(int(sys.argv[1]), fcntl.F_OFD_SETLKW, bytes.fromhex(sys.argv[2]))
"""


def encode_lock(lock_type):
    return struct.pack("hhqqi4x", lock_type, os.SEEK_SET, 0, 0, 0)


def test_a_signal_undoes_an_upgrade_that_waits_for_the_size(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    path, other_path = (mount / "file" for mount in cluster.mounts)
    with open(path, "a+") as file, open(path) as observer:
        fcntl.fcntl(file, fcntl.F_OFD_SETLK, encode_lock(fcntl.F_RDLCK))
        os.utime(other_path)
        cluster.partition("mount-1")
        try:
            arguments = [str(file.fileno()), encode_lock(fcntl.F_WRLCK).hex()]
            command = [sys.executable, "-c", INTERRUPTED_UPGRADE, *arguments]
            assert subprocess.call(command, pass_fds=[file.fileno()], timeout=30) == 42
            conflict = fcntl.fcntl(observer, fcntl.F_OFD_GETLK, encode_lock(fcntl.F_WRLCK))
            assert struct.unpack_from("h", conflict) == (fcntl.F_RDLCK,)
        finally:
            cluster.heal()


def test_a_close_of_a_locked_file_waits_for_no_blocked_read(start_cluster, tmp_path):
    cluster = start_cluster(**CLUSTER_OPTIONS, mounts=1)
    (cluster.mounts[0] / "file").write_bytes(b"x" * (16 << 20))
    with (
        add_mount(cluster, tmp_path, "busy_poll=0") as mount,
        open(mount / "file") as file,
        ThreadPoolExecutor(1) as reader,
        ThreadPoolExecutor(1) as closer,
    ):
        fcntl.flock(file, fcntl.LOCK_SH)
        os.pread(file.fileno(), 1, 0)
        server_pid = cluster.get_pid("server-0")
        cluster.signal_node("server-0", signal.SIGSTOP)
        # No program may start until the server continues, because its execve closes the file.
        try:
            reader_id = reader.submit(threading.get_native_id).result()
            read = reader.submit(os.pread, file.fileno(), 1, 15 << 20)
            wait_until(lambda: hex(15 << 20) in Path(f"/proc/{reader_id}/syscall").read_text())
            close = closer.submit(lambda: [os.close(os.dup(file.fileno())) for _ in range(20)])
            is_closed = wait([close], 30).done
            assert not read.done()
        finally:
            os.kill(server_pid, signal.SIGCONT)
        assert read.result(TIMEOUT_SECONDS) == b"x"
    if not is_closed:
        pytest.fail("close waited for the read")
