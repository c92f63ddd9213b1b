"""A healthy mount loses its session and a valid lock, because an idle process lost a lock earlier.

Trigger: an idle process keeps the descriptor of a lost flock. In the next session, a process with
15,000 descriptors of /dev/null takes another flock, and 64 threads write one small file each.
Expected: the session continues, and all writes succeed.
Control: the idle process has closed its descriptor.
"""

import collections
import fcntl
import os
import resource
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing import Pipe

from support.cluster import start_cluster
from support.files import get_outcome
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

DESCRIPTOR_COUNT = int(os.environ.get("DESCRIPTOR_COUNT", 15000))
THREAD_COUNT = 64
WRITE_COUNT = 2


def hold_lock(cluster, connection):
    descriptor = os.open(cluster.get_path(0, "first-lock"), os.O_CREAT | os.O_WRONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    connection.send("locked")
    connection.recv()
    if IS_CONTROL:
        get_outcome(os.close, descriptor)
    connection.send("ready")
    signal.pause()


def write_records(descriptor):
    for _ in range(WRITE_COUNT):
        os.write(descriptor, b"record")


def write_files(cluster, connection):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    flags = os.O_CREAT | os.O_WRONLY
    fcntl.flock(os.open(cluster.get_path(0, "second-lock"), flags), fcntl.LOCK_EX)
    descriptors = [os.open(cluster.get_path(0, str(index)), flags) for index in range(THREAD_COUNT)]
    for _ in range(DESCRIPTOR_COUNT):
        os.open("/dev/null", os.O_RDONLY)
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        outcomes = executor.map(get_outcome, [write_records] * THREAD_COUNT, descriptors)
    connection.send(dict(collections.Counter(outcomes)))


def run_case():
    with start_cluster("--servers=1", "--rtt=2ms", "--lease=3s") as cluster:
        connection, caller_connection = Pipe()
        cluster.start_caller(hold_lock, cluster, caller_connection)
        connection.recv()
        cluster.flush_mount(0)
        with open(cluster.get_path(1, "first-lock")) as lock_file:
            cluster.send_signal("mount-0", signal.SIGSTOP)
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        cluster.send_signal("mount-0", signal.SIGCONT)
        require_within(lambda: cluster.count_locks("lost") == 1)
        connection.send("expired")
        connection.recv()
        start_time = time.monotonic()
        cluster.start_caller(write_files, cluster, caller_connection)
        outcomes = connection.recv() if connection.poll(30) else "no reply"
        print(f"write_seconds={time.monotonic() - start_time:.1f}")
        expiry_count = cluster.read_log("server-0").count('client="mount-0" expired')
        return (
            {"expiry_count": 1, "outcomes": {"ok": THREAD_COUNT}},
            {"expiry_count": expiry_count, "outcomes": outcomes},
        )


run_reproducer(run_case)
