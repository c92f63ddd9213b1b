"""A read returns the bytes of a local append in place of another mount's record.

Trigger: two mounts append through O_RDWR descriptors whose O_APPEND flag fcntl has set, while a
process on one of them follows the file.
Expected: every read matches the final content, and both appenders exit with status 0.
Control: the descriptors are O_WRONLY.
"""

import fcntl
import os
import time

from support.files import read_file, write_file
from support.runner import IS_CONTROL, run_on_mounts

DURATION = 15


def run_case(mounts):
    write_file(f"{mounts[0]}/log", b"")
    deadline = time.monotonic() + DURATION
    pids = []
    for mount, record in zip(mounts, (b"a" * 9000, b"b" * 9000)):
        if (pid := os.fork()) == 0:
            descriptor = os.open(f"{mount}/log", os.O_WRONLY if IS_CONTROL else os.O_RDWR)
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
            while time.monotonic() < deadline:
                os.write(descriptor, record)
                time.sleep(0.05)
            os._exit(0)
        pids.append(pid)
    descriptor, parts = os.open(f"{mounts[0]}/log", os.O_RDONLY), []
    while time.monotonic() < deadline:
        if data := os.read(descriptor, 1 << 20):
            parts.append(data)
        time.sleep(0.0002)
    statuses = [os.waitpid(pid, 0)[1] for pid in pids]
    content, offset, wrong_count = read_file(f"{mounts[1]}/log"), 0, 0
    for part in parts:
        wrong_count += part != content[offset : offset + len(part)]
        offset += len(part)
    print(f"read_count={len(parts)}")
    return (0, [0, 0]), (wrong_count, statuses)


run_on_mounts(run_case, ["--rtt", "5ms"])
