"""The exit of a caller's ancestor changes the result of the check for a lost lock.

Trigger: a descendant of a lost lock's holder calls mkdir. Its grandparent exits while the daemon
reads the status of its parent. A FIFO over that file of /proc fixes the order.
With --unrelated, the ancestors have only their own descriptor of the locked file, and the
grandparent exits while the daemon probes its copy of that descriptor.
Expected: EIO, and success with --unrelated (docs/processes.md#lost-locks).
Control: the lock is not lost, and mkdir succeeds.
"""

import fcntl
import os
import signal
import sys
import time

from support.files import LIBC, get_outcome, read_file, write_file
from support.lost_locks import lose_lock, start_lock_cluster
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

MNT_DETACH = 2
MS_BIND = 4096
IS_UNRELATED = "--unrelated" in sys.argv
# The scan reads mountinfo first, and then the probe.
FILE_NAME, READ_COUNT = ("mountinfo", 2) if IS_UNRELATED else ("status", 1)


def run_family(cluster):
    directory = cluster.work_directory
    os.setsid()
    descriptor = os.open(cluster.get_path(0, "lock"), os.O_RDWR)
    if not IS_UNRELATED:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    if os.fork():
        os.wait()
        time.sleep(600)
    if not IS_UNRELATED:
        os.close(descriptor)
    (directory / "grandparent").symlink_to(str(os.getpid()))
    if os.fork():
        time.sleep(600)
    if IS_UNRELATED:
        os.close(descriptor)
    (directory / "parent").symlink_to(str(os.getpid()))
    if os.fork():
        time.sleep(600)
    require_within((directory / "resumed").exists, 120)
    (directory / "outcome").symlink_to(get_outcome(os.mkdir, cluster.get_path(0, "new")))


def end_process_during_read(process_id, path, content, fifo_paths):
    """A new FIFO covers the last one before its reader continues."""
    for fifo_path, next_path in zip(fifo_paths, [*fifo_paths[1:], None]):
        with open(fifo_path, "wb") as fifo:
            assert LIBC.umount2(path, MNT_DETACH) == 0
            if next_path:
                assert LIBC.mount(bytes(next_path), path, None, MS_BIND, None) == 0
                continue
            os.kill(process_id, signal.SIGKILL)
            require_within(lambda: not os.path.exists(f"/proc/{process_id}"), 30, "the exit", 0.001)
            fifo.write(content)


def run_case():
    with start_lock_cluster() as cluster:
        directory = cluster.work_directory
        if IS_UNRELATED:
            lose_lock(cluster)
        else:
            write_file(cluster.get_path(1, "lock"), b"x")
        cluster.start_caller(run_family, cluster)
        require_within((directory / "parent").is_symlink)
        if not IS_UNRELATED and not IS_CONTROL:
            cluster.partition_nodes("site-0")
            fcntl.flock(os.open(cluster.get_path(1, "lock"), os.O_RDWR), fcntl.LOCK_EX)
            cluster.heal_partitions()
            require_within(lambda: cluster.count_locks("lost"))
        exiting_id = int(os.readlink(directory / "grandparent"))
        covered_id = exiting_id if IS_UNRELATED else os.readlink(directory / "parent")
        fifo_paths = [directory / f"fifo-{index}" for index in range(READ_COUNT)]
        for fifo_path in fifo_paths:
            os.mkfifo(fifo_path)
        path = f"/proc/{covered_id}/task/{covered_id}/{FILE_NAME}".encode()
        content = b"" if IS_UNRELATED else read_file(path)
        assert LIBC.mount(bytes(fifo_paths[0]), path, None, MS_BIND, None) == 0
        cluster.start_caller(end_process_during_read, exiting_id, path, content, fifo_paths)
        (directory / "resumed").touch()
        require_within((directory / "outcome").is_symlink)
        assert IS_CONTROL or not os.path.exists(f"/proc/{exiting_id}"), "the daemon read no FIFO"
        return "ok" if IS_UNRELATED or IS_CONTROL else "EIO", os.readlink(directory / "outcome")


run_reproducer(run_case)
