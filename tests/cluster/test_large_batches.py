"""Neither the work that a batch causes nor a long task costs a shard its leader."""

import ctypes
import os
import re
import signal
import time
from contextlib import contextmanager
from pathlib import Path

import pytest
from harness import wait_until

BLOCK_BYTES = 65536
BLOCK_COUNT = 10_000
SERVER_NAMES = [f"server-{index}" for index in range(3)]
PTRACE_DETACH = 17
PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207
WAIT_FOR_THREADS = 0x40000000  # __WALL


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=3, shards=1, lease="4s", mount_options="fold_time=60s")


def list_terms(cluster):
    """Returns the number and the leader of each term of the shard, oldest first."""
    return sorted(
        (int(term), name)
        for name in SERVER_NAMES
        for term in re.findall(
            r"leading term=(\d+)", (cluster.directory / "log" / f"{name}.log").read_text()
        )
    )


@contextmanager
def stop_thread(pid, thread_name):
    """Stops one thread of a process, which then looks like a thread in a long task."""
    libc = ctypes.CDLL(None, use_errno=True)
    thread_id = next(
        int(path.parent.name)
        for path in Path(f"/proc/{pid}/task").glob("*/comm")
        if path.read_text().strip() == thread_name
    )
    if libc.ptrace(PTRACE_SEIZE, thread_id, None, None) != 0:
        pytest.skip(f"ptrace is not permitted: {os.strerror(ctypes.get_errno())}")
    assert libc.ptrace(PTRACE_INTERRUPT, thread_id, None, None) == 0
    os.waitpid(thread_id, WAIT_FOR_THREADS)
    try:
        yield
    finally:
        assert libc.ptrace(PTRACE_DETACH, thread_id, None, None) == 0


@pytest.mark.parametrize("is_recovered", [False, True])
def test_scattered_small_writes_are_stored_without_their_blocks(cluster, is_recovered):
    path = Path("directory/image")
    (cluster.mounts[0] / path.parent).mkdir()
    with open(cluster.mounts[0] / path, "wb", buffering=0) as file:
        cluster.flush(0)
        terms = list_terms(cluster)
        for index in range(BLOCK_COUNT):
            os.pwrite(file.fileno(), b"<", index * BLOCK_BYTES)
            os.pwrite(file.fileno(), b">", (index + 1) * BLOCK_BYTES - 1)
    if is_recovered:
        cluster.kill_node("mount-0")

    with open(cluster.mounts[1] / path, "rb", buffering=0) as file:
        for index in range(0, BLOCK_COUNT, 997):
            block = os.pread(file.fileno(), BLOCK_BYTES, index * BLOCK_BYTES)
            assert block == b"<" + bytes(BLOCK_BYTES - 2) + b">"
    assert list_terms(cluster) == terms
    for name in SERVER_NAMES:
        io_counters = Path(f"/proc/{cluster.get_pid(name)}/io").read_text()
        assert int(re.search(r"wchar: (\d+)", io_counters)[1]) < BLOCK_COUNT * BLOCK_BYTES / 8
    cluster.check_file_system(1)


def test_long_task_keeps_the_leadership_but_a_pause_does_not(cluster):
    (cluster.mounts[0] / "before").touch()
    cluster.flush(0)
    terms = list_terms(cluster)
    leader_name = terms[-1][1]

    # Longer than the election timeout and the idle timeout of a connection.
    with stop_thread(cluster.get_pid(leader_name), "runtime-0"):
        time.sleep(6)
    (cluster.mounts[1] / "after").touch()
    cluster.flush(1)
    assert list_terms(cluster) == terms

    cluster.signal_node(leader_name, signal.SIGSTOP)
    try:
        wait_until(lambda: list_terms(cluster) != terms)
    finally:
        cluster.signal_node(leader_name, signal.SIGCONT)
