"""The close of a read-only descriptor does not release the process's POSIX locks.

Trigger: a read-only descriptor is opened before the mount's first fcntl call on the file. In the
first case the process locks through another descriptor and closes the read-only one. In the second,
a child locks through the inherited descriptor and exits.
Expected: another process then gets a write lock.
Control: the descriptor is opened with O_RDWR.
"""

import fcntl
import os

from support.files import get_outcome, write_file
from support.runner import IS_CONTROL, run_on_mounts


def is_lock_free(path):
    if (pid := os.fork()) == 0:
        outcome = get_outcome(fcntl.lockf, os.open(path, os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)
        os._exit(int(outcome != "ok"))
    return os.waitpid(pid, 0)[1] == 0


def run_case(mounts):
    flags = os.O_RDWR if IS_CONTROL else os.O_RDONLY
    for name in ("closed", "exited"):
        write_file(f"{mounts[0]}/{name}", b"data")

    descriptor = os.open(f"{mounts[0]}/closed", flags)
    fcntl.lockf(os.open(f"{mounts[0]}/closed", os.O_RDWR), fcntl.LOCK_EX)
    os.close(descriptor)

    descriptor = os.open(f"{mounts[0]}/exited", flags)
    if (pid := os.fork()) == 0:
        fcntl.lockf(descriptor, fcntl.LOCK_SH)
        os._exit(0)
    os.waitpid(pid, 0)

    actual = {
        f"{name}: free on mount {index}": is_lock_free(f"{mounts[index]}/{name}")
        for name in ("closed", "exited")
        for index in (0, 1)
    }
    return dict.fromkeys(actual, True), actual


run_on_mounts(run_case)
