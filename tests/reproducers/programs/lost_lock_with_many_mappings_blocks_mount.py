"""After the loss of a lock, a connected mount blocks for minutes if many mappings were dirty.

Trigger: a process has stored one byte in each of 2,000 mapped files. Another one holds a flock. The
daemon is paused beyond its lease, and resumed. FILE_COUNT sets the count.
Expected: a third process reads an unrelated, saved file within 10 s of the resume.
Control: the flock is not taken.
"""

import fcntl
import mmap
import os
import resource
import signal
import time
from multiprocessing import Pipe

from support.cluster import start_cluster
from support.files import PAGE_BYTES, read_file, write_file
from support.runner import IS_CONTROL, make_outcome, run_reproducer

FILE_COUNT = int(os.environ.get("FILE_COUNT", 2000))
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 12))
MAX_WAIT_SECONDS = 10


def store_into_files(cluster, connection):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    mappings = []
    for index in range(FILE_COUNT):
        descriptor = os.open(cluster.get_path(0, str(index)), os.O_CREAT | os.O_RDWR)
        os.write(descriptor, b"o" * PAGE_BYTES)
        mappings.append(mmap.mmap(descriptor, 0))
    cluster.flush_mount(0)
    for mapping in mappings:
        mapping[0] = ord("n")
    connection.send("stored")
    signal.pause()


def hold_lock(cluster, connection):
    descriptor = os.open(cluster.get_path(0, "lock"), os.O_CREAT | os.O_WRONLY)
    if not IS_CONTROL:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    connection.send("opened")
    signal.pause()


def run_case():
    with start_cluster("--servers=1", "--rtt=2ms", "--lease=3s") as cluster:
        write_file(cluster.get_path(1, "unrelated"), b"content")
        connection, caller_connection = Pipe()
        cluster.start_caller(hold_lock, cluster, caller_connection)
        connection.recv()
        cluster.start_caller(store_into_files, cluster, caller_connection)
        caller_connection.close()
        connection.recv()
        cluster.send_signal("mount-0", signal.SIGSTOP)
        time.sleep(5)
        cluster.send_signal("mount-0", signal.SIGCONT)
        resume_time = time.monotonic()
        path = cluster.get_path(0, "unrelated")
        reader_id = cluster.start_caller(lambda: read_file(path) != b"content")
        exit_code = cluster.wait_for_caller(reader_id, TIMEOUT_SECONDS)
        wait_seconds = time.monotonic() - resume_time
        discard_count = cluster.read_log("mount-0").count("discarded the stores")
        thread_count = len(os.listdir(f"/proc/{cluster.pids['mount-0']}/task"))
        return make_outcome(
            exit_code == 0 and wait_seconds < MAX_WAIT_SECONDS,
            f"a read within {MAX_WAIT_SECONDS} s",
            f"{exit_code=} {wait_seconds=:.1f} {discard_count=} {thread_count=}",
        )


run_reproducer(run_case)
