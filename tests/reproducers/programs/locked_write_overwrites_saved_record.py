"""Under flock, a restricted mount overwrites a record that another mount has saved with fsync.

Trigger: the previous holder of the lock calls fchmod, appends and saves. The restricted mount then
appends a header with RWF_APPEND, and writes its body at the descriptor's offset.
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
        second = os.open(f"{start_mount(cluster, 'restricted')}/log", os.O_WRONLY)
        first = os.open(path, os.O_WRONLY | os.O_APPEND)
        fcntl.flock(first, fcntl.LOCK_EX)
        if not IS_CONTROL:
            os.fchmod(first, 0o664)
        os.write(first, SAVED_RECORD)
        os.fsync(first)
        os.close(first)
        fcntl.flock(second, fcntl.LOCK_EX)
        os.pwritev(second, [b"header:"], -1, os.RWF_APPEND)
        os.write(second, b"BODY")
        os.close(second)
        return SAVED_RECORD + b"header:BODY", read_file(path)


run_reproducer(run_case)
