"""After `epochfs recover`, another mount is refused an flock whose holder has already closed it.

Trigger: a chmod of a directory with files in use is discarded, and the mount is recovered. Then a
process locks and closes one of them, and tries the lock through another mount. A short pause of the
daemon puts other requests before the close.
Expected: LOCK_NB succeeds each time, because nobody holds the lock.
Control: the discarded chmod is of another directory.
"""

import fcntl
import os
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from support.cluster import start_cluster
from support.files import get_outcome, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

FILE_COUNT = 8
QUEUED_REQUEST_COUNT = 100
DATA = os.urandom(1 << 19)


def close_and_try_lock(cluster, name, output_descriptors):
    descriptor, other_descriptor = (
        os.open(cluster.get_path(index, name), os.O_RDONLY) for index in (0, 1)
    )
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    # The socket holds the last reference, whose close sends no FLUSH to the paused daemon.
    sender, receiver = socket.socketpair()
    socket.send_fds(sender, [b"x"], [descriptor])
    os.close(descriptor)
    with ThreadPoolExecutor(QUEUED_REQUEST_COUNT + 2) as executor:
        cluster.send_signal("mount-0", signal.SIGSTOP)
        try:
            for output_descriptor in output_descriptors:
                executor.submit(os.pwrite, output_descriptor, DATA, 0)
            time.sleep(0.1)
            executor.submit(receiver.close).result(1)
            attempt = executor.submit(
                get_outcome, fcntl.flock, other_descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB
            )
            time.sleep(0.1)
        finally:
            cluster.send_signal("mount-0", signal.SIGCONT)
    return attempt.result()


def run_case():
    with start_cluster(
        "--servers=1", "--edges=0", "--rtt=0ms", "--lease=3s", "-o", "busy_poll=0"
    ) as cluster:
        for name in ("project", "other"):
            os.mkdir(cluster.get_path(0, name))
        names = [f"project/{index}" for index in range(FILE_COUNT)]
        for name in names:
            write_file(cluster.get_path(0, name), b"")
        cluster.flush_mount(0)
        old_descriptors = [os.open(cluster.get_path(0, name), os.O_PATH) for name in names]
        cluster.partition_nodes("mount-0")
        os.chmod(cluster.get_path(0, "other" if IS_CONTROL else "project"), 0o775)
        time.sleep(6)
        cluster.heal_partitions()
        require_within(lambda: cluster.get_status(0)["discarded"], 30, "the discard")
        time.sleep(1)
        cluster.run_mount_command("recover", 0)
        for descriptor in old_descriptors:
            os.close(descriptor)

        output_descriptors = [
            os.open(cluster.get_path(0, f"output-{index}"), os.O_CREAT | os.O_WRONLY)
            for index in range(QUEUED_REQUEST_COUNT)
        ]
        return ["ok"] * FILE_COUNT, [
            close_and_try_lock(cluster, name, output_descriptors) for name in names
        ]


run_reproducer(run_case)
