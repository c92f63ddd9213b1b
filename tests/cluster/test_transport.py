"""What depends on how requests reach the daemon: their order, their number and signals."""

import ctypes
import fcntl
import mmap
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from harness import TIMEOUT_SECONDS, is_daemon_stopped, wait_until
from posix_support import needs_root

pytestmark = needs_root

CPU_INDEXES = sorted(os.sched_getaffinity(0))
LIBC = ctypes.CDLL(None)
LIBC.mmap.restype = ctypes.c_void_p
# Opens a file, and waits for its lock after a line of input.
LOCK_WAITER = """
import fcntl, signal, sys
signal.signal(signal.SIGUSR1, lambda *arguments: sys.exit(3))
file = open(sys.argv[1])
print(flush=True)
sys.stdin.readline()
fcntl.flock(file, fcntl.LOCK_EX)
"""


def run_on_cpu(cpu_index, function, *arguments):
    """Leaves the calling thread pinned."""
    os.sched_setaffinity(0, {cpu_index})
    return function(*arguments)


def count_waiting_threads(process_id):
    paths = Path(f"/proc/{process_id}/task").glob("*/stack")
    return sum("fuse_" in path.read_text() for path in paths)


@contextmanager
def stop_daemon(cluster):
    cluster.signal_node("mount-0", signal.SIGSTOP)
    try:
        wait_until(lambda: is_daemon_stopped(cluster.get_pid("mount-0")))
        yield
    finally:
        cluster.signal_node("mount-0", signal.SIGCONT)


def test_an_unlock_is_served_behind_more_waiters_than_a_ring_has_entries(start_cluster):
    waiter_count = 100
    cluster = start_cluster(servers=1, edges=0, mounts=1, rtt="2ms", lease="120s")
    path = cluster.mounts[0] / "lock"
    path.touch()
    holder, *waiters = [os.open(path, os.O_RDONLY) for _ in range(waiter_count + 1)]
    fcntl.flock(holder, fcntl.LOCK_EX)
    executor = ThreadPoolExecutor(waiter_count + 1)
    with stop_daemon(cluster):
        lock_call = (run_on_cpu, CPU_INDEXES[0], fcntl.flock)
        calls = [executor.submit(*lock_call, waiter, fcntl.LOCK_SH) for waiter in waiters]
        wait_until(lambda: count_waiting_threads(os.getpid()) == waiter_count)
        calls.append(executor.submit(*lock_call, holder, fcntl.LOCK_UN))
        wait_until(lambda: count_waiting_threads(os.getpid()) == waiter_count + 1)
    assert [call.result(TIMEOUT_SECONDS) for call in calls] == [None] * len(calls)
    executor.shutdown()
    for descriptor in (holder, *waiters):
        os.close(descriptor)


def test_a_lock_request_follows_the_release_on_another_cpu(shared_cluster, directories):
    """munmap sends the RELEASE of the holder without waiting for the stopped daemon."""
    path = directories[0] / "lock"
    path.write_bytes(b"data")
    with ThreadPoolExecutor(1) as executor:
        for index in range(10):
            with open(path) as holder:
                fcntl.flock(holder, fcntl.LOCK_EX)
                address = LIBC.mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, holder.fileno(), 0)
            with open(path) as successor:
                with stop_daemon(shared_cluster):
                    unmap = (LIBC.munmap, ctypes.c_void_p(address), 1)
                    assert (
                        executor.submit(run_on_cpu, CPU_INDEXES[-(index % 2)], *unmap).result() == 0
                    )
                    lock = (fcntl.flock, successor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    call = executor.submit(run_on_cpu, CPU_INDEXES[index % 2 - 1], *lock)
                    wait_until(lambda: count_waiting_threads(os.getpid()) == 1)
                assert call.exception() is None


@pytest.mark.parametrize("signal_number, exit_status", [(signal.SIGUSR1, 3), (signal.SIGKILL, -9)])
def test_a_signal_before_the_delivery_of_a_lock_request_ends_its_wait(
    shared_cluster, directories, signal_number, exit_status
):
    path = directories[0] / "lock"
    command = [sys.executable, "-c", LOCK_WAITER, path]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    path.touch()
    with subprocess.Popen(command, **pipes) as waiter, open(path) as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        waiter.stdout.readline()
        with stop_daemon(shared_cluster):
            waiter.stdin.write(b"\n")
            wait_until(lambda: count_waiting_threads(waiter.pid) == 1)
            waiter.send_signal(signal_number)
        assert waiter.wait(TIMEOUT_SECONDS) == exit_status
