"""Steady requests for other files block a recall until the session expires.

Trigger: on mount 1, 64 processes keep reading their own small files with O_DIRECT. Another program
there holds an flock on a file that it has opened with O_RDWR and written. Mount 0 reads that file.
There is no fault.
Expected: the read returns within 8 s, and the lock holder can still write.
Control: each reader sleeps for 20 ms between two reads.
"""

import contextlib
import errno
import fcntl
import os
import signal
import time

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.processes import run_epochfs
from support.runner import IS_CONTROL, run_reproducer

READER_COUNT = 64
FILE_BYTES = 256 * 1024
MAX_READ_SECONDS = 8
ROUND_COUNT = 5


def start_reader(path):
    process_id = os.fork()
    if process_id == 0:
        try:
            descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
            buffers = [bytearray(FILE_BYTES)]
            while os.preadv(descriptor, buffers, 0):
                if IS_CONTROL:
                    time.sleep(0.02)
        finally:
            os._exit(0)
    return process_id


def run_case():
    with start_cluster("--servers=1") as cluster, contextlib.ExitStack() as stack:
        os.mkdir(cluster.get_path(1, "inputs"))
        paths = [cluster.get_path(1, f"inputs/{index}") for index in range(READER_COUNT)]
        for path in paths:
            write_file(path, b"x" * FILE_BYTES)
        run_epochfs("flush", cluster.get_path(1))
        for path in paths:
            process_id = start_reader(path)
            stack.callback(os.waitpid, process_id, 0)
            stack.callback(os.kill, process_id, signal.SIGKILL)
        descriptor = os.open(cluster.get_path(1, "database"), os.O_CREAT | os.O_RDWR)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        time.sleep(1)
        for _ in range(ROUND_COUNT):
            os.pwrite(descriptor, b"data", 0)
            start_time = time.monotonic()
            assert read_file(cluster.get_path(0, "database")) == b"data"
            seconds = time.monotonic() - start_time
            print(f"the read on mount 0 took {seconds:.1f} s")
            if seconds > MAX_READ_SECONDS:
                break
        stack.close()
        time.sleep(3)
        error_names = []
        try:
            os.pwrite(descriptor, b"data", 0)
        except OSError as error:
            error_names.append(errno.errorcode[error.errno])
        with contextlib.suppress(OSError):
            os.close(descriptor)
        for name in ("server-0", "mount-1"):
            for line in read_file(f"{cluster.directory}/log/{name}.log").decode().splitlines():
                if " info " not in line:
                    print(f"{name}: {line[:200]}")
        assert cluster.count_locks("reclaimed") == 0, "a session has expired"
        expected = f"read within {MAX_READ_SECONDS} s"
        actual = expected if seconds <= MAX_READ_SECONDS else f"read after {seconds:.0f} s"
        return f"{expected}, errors []", f"{actual}, errors {error_names}"


run_reproducer(run_case)
