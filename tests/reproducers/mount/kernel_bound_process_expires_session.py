"""A process that is busy in system calls elsewhere blocks a recall until the session expires.

Trigger: an unprivileged shell lists a directory of mount 1 and then executes `dd if=/dev/urandom
of=/dev/null bs=1G`, which does not use the mount. Mount 0 then writes a file in another directory,
which mount 1 has read. There is no fault.
Expected: that write returns within 8 s, and a third program on mount 1, which holds an flock, can
still write its file.
Control: the shell executes the same dd with bs=4k, so it is often in user mode.
"""

import contextlib
import errno
import fcntl
import os
import subprocess
import time

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.processes import run_epochfs
from support.runner import IS_CONTROL, run_reproducer

ROUND_COUNT = 3
MAX_WRITE_SECONDS = 8
NOBODY_ID = 65534


def measure_write(cluster, name):
    write_file(cluster.get_path(0, name), b"old")
    run_epochfs("flush", cluster.get_path(0))
    read_file(cluster.get_path(1, name))
    command = (
        f"echo {cluster.get_path(1, 'listed')}/* >/dev/null; "
        f"exec dd if=/dev/urandom of=/dev/null bs={'4k' if IS_CONTROL else '1G'}"
    )
    write_file(cluster.get_path(1, f"listed/{os.path.basename(name)}"), b"")
    process = subprocess.Popen(
        ["sh", "-c", command], cwd="/", user=NOBODY_ID if os.geteuid() == 0 else None
    )
    try:
        time.sleep(1)
        start_time = time.monotonic()
        write_file(cluster.get_path(0, name), b"new")
        return time.monotonic() - start_time
    finally:
        process.kill()
        process.wait()


def run_case():
    with start_cluster("--servers=1", "--edges=0") as cluster:
        os.mkdir(cluster.get_path(0, "shared"))
        os.mkdir(cluster.get_path(1, "listed"))
        locked_descriptor = os.open(cluster.get_path(1, "locked"), os.O_CREAT | os.O_WRONLY)
        fcntl.flock(locked_descriptor, fcntl.LOCK_EX)
        for index in range(ROUND_COUNT):
            seconds = measure_write(cluster, f"shared/{index}")
            print(f"the write on mount 0 took {seconds:.1f} s")
            if seconds > MAX_WRITE_SECONDS:
                break
        time.sleep(3)
        error_names = []
        try:
            os.write(locked_descriptor, b"data")
        except OSError as error:
            error_names.append(errno.errorcode[error.errno])
        with contextlib.suppress(OSError):
            os.close(locked_descriptor)
        for name in ("server-0", "mount-1"):
            for line in read_file(f"{cluster.directory}/log/{name}.log").decode().splitlines():
                if " info " not in line:
                    print(f"{name}: {line[:200]}")
        assert cluster.count_locks("reclaimed") == 0, "a session has expired"
        expected = f"write within {MAX_WRITE_SECONDS} s"
        actual = expected if seconds <= MAX_WRITE_SECONDS else f"write after {seconds:.0f} s"
        return f"{expected}, errors []", f"{actual}, errors {error_names}"


run_reproducer(run_case)
