"""A shared log that is written through fdopen loses lines after one reader has prefetched it.

Trigger: two mounts append lines through fdopen(fd, "a") on O_RDWR descriptors. On one of them, a
process calls posix_fadvise(POSIX_FADV_WILLNEED) once, reads the log and exits. Nothing maps or
splices the file.
Expected: no fflush fails, and the log has every line.
Control: the reader does not call posix_fadvise.
"""

import ctypes
import os
import time

from support.cluster import start_cluster
from support.files import MIB, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer

LINE_COUNT = 60
HEADER = b"#" * MIB


def append_lines(path):
    """Returns the number of failed calls of fflush."""
    libc = ctypes.CDLL(None, use_errno=True)
    libc.fdopen.restype = ctypes.c_void_p
    stream = ctypes.c_void_p(libc.fdopen(os.open(path, os.O_RDWR), b"a"))
    error_numbers = []
    for _ in range(LINE_COUNT):
        libc.fputs(b"line\n", stream)
        if libc.fflush(stream) != 0:
            error_numbers.append(ctypes.get_errno())
        time.sleep(0.01)
    print(f"fclose={libc.fclose(stream)} error_numbers={set(error_numbers)}")
    return len(error_numbers)


def read_log(path):
    with open(path, "rb") as file:
        if not IS_CONTROL:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_WILLNEED)
            time.sleep(0.2)
        file.read()


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms") as cluster:
        paths = [cluster.get_path(index, "log") for index in range(2)]
        write_file(paths[0], HEADER)
        caller_ids = [cluster.start_caller(append_lines, path) for path in paths]
        time.sleep(0.5)
        cluster.start_caller(read_log, paths[0])
        error_counts = [cluster.wait_for_caller(caller_id, 25) for caller_id in caller_ids]
        return ([0, 0], 2 * LINE_COUNT), (error_counts, read_file(paths[1]).count(b"line\n"))


run_reproducer(run_case)
