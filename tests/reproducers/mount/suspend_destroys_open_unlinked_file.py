"""`epochfs suspend` destroys the unlinked files that are open on the mount, and reports success.

Trigger: no fault. A process has written, synced and unlinked a temporary file, and keeps it open
for reading. The mount is then suspended and resumed at once, as around a short or aborted sleep.
Expected: the descriptor still reads its data, or `suspend` fails as it does for a file lock.
With --control, the daemon is stopped for the same time instead, as in a sleep without the hook.
"""

import errno
import os
import signal
import time

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, run_reproducer

CONTENT = os.urandom(256 * 1024)
SLEEP_SECONDS = 2


def run_case():
    with start_cluster("--servers=1", "--mounts=1") as cluster:
        mount_path = cluster.get_path(0)
        with open(f"{mount_path}/spool", "wb") as file:
            file.write(CONTENT)
            os.fsync(file.fileno())
        descriptor = os.open(f"{mount_path}/spool", os.O_RDONLY)
        os.unlink(f"{mount_path}/spool")
        if IS_CONTROL:
            cluster.send_signal("mount-0", signal.SIGSTOP)
            time.sleep(SLEEP_SECONDS)
            cluster.send_signal("mount-0", signal.SIGCONT)
        else:
            result = run_epochfs("suspend", mount_path, check=False)
            print(f"suspend: exit_status={result.returncode} {result.stderr.strip()}")
            time.sleep(SLEEP_SECONDS)
            run_epochfs("resume", mount_path)
        try:
            actual = (
                "its data" if os.pread(descriptor, len(CONTENT), 0) == CONTENT else "other data"
            )
        except OSError as error:
            actual = errno.errorcode[error.errno]
        return "its data", actual


run_reproducer(run_case)
