"""`read` returns zeros that the file never contained.

Trigger: one mount keeps emptying a file. On another, one process rewrites it from offset 0 through
an O_RDWR descriptor, and two others read it.
Expected: no read returns a zero byte.
Control: the truncations run on the readers' mount.
"""

import mmap
import os
import random
import time

from support.files import write_file
from support.runner import IS_CONTROL, run_on_mounts

DURATION = 60
FILE_COUNT = 4


def run_case(mounts):
    deadline = time.monotonic() + DURATION
    has_read_zeros = mmap.mmap(-1, 1)

    def start_process(path, flags, interval, run_call):
        if (pid := os.fork()) == 0:
            descriptor = os.open(path, flags)
            while time.monotonic() < deadline and not has_read_zeros[0]:
                run_call(descriptor)
                time.sleep(interval)
            os._exit(0)
        return pid

    def empty_file(descriptor):
        os.ftruncate(descriptor, 0)

    def rewrite_file(descriptor):
        os.pwrite(descriptor, b"x" * random.randrange(1, 30000), 0)

    def check_content(descriptor):
        if b"\0" in os.pread(descriptor, 40000, 0):
            has_read_zeros[0] = 1

    pids = []
    for index in range(FILE_COUNT):
        path = f"{mounts[0]}/{index}"
        write_file(path, b"x")
        pids += [
            start_process(
                f"{mounts[0 if IS_CONTROL else 1]}/{index}", os.O_WRONLY, 0.1, empty_file
            ),
            start_process(path, os.O_RDWR, 0.005, rewrite_file),
            start_process(path, os.O_RDONLY, 0.0005, check_content),
            start_process(path, os.O_RDONLY, 0.0005, check_content),
        ]
    if any(statuses := [os.waitpid(pid, 0)[1] for pid in pids]):
        raise RuntimeError(f"a process failed: statuses={statuses}")
    return "no zeros", "zeros from read" if has_read_zeros[0] else "no zeros"


run_on_mounts(run_case)
