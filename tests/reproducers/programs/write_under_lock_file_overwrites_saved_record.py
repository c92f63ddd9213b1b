"""Under the flock of a separate lock file, a write overwrites another mount's saved record.

Trigger: the previous holder calls fchmod on a log, appends and saves. A restricted mount then takes
the lock, appends a header with RWF_APPEND, and writes its body at the descriptor's offset. A lock
call confirms only the size of the locked file.
Expected: the log holds the saved record, the header and the body.
Control: the previous holder omits the fchmod.
"""

import fcntl
import os

from support.cluster import start_cluster
from support.files import create_object, read_file
from support.mounts import start_mount
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

SAVED_RECORD = b"[a record that was saved]"


def run_case():
    with start_cluster("--servers=1") as cluster:
        path = cluster.get_path(0, "log")
        create_object(path, USER_ID, 0o644, b"")
        create_object(f"{path}.lock", USER_ID, 0o644, b"")
        restricted_path = f"{start_mount(cluster, 'restricted')}/log"
        second = os.open(restricted_path, os.O_WRONLY)
        first = os.open(path, os.O_WRONLY | os.O_APPEND)
        with open(f"{path}.lock", "a") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if not IS_CONTROL:
                os.fchmod(first, 0o664)
            os.write(first, SAVED_RECORD)
            os.fsync(first)
        with open(f"{restricted_path}.lock", "a") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            os.pwritev(second, [b"header:"], -1, os.RWF_APPEND)
            os.write(second, b"BODY")
            os.fsync(second)
        return SAVED_RECORD + b"header:BODY", read_file(path)


run_reproducer(run_case)
