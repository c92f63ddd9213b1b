"""The job of a worker that has inherited a lost lock overwrites the next holder's saved data.

Trigger: a supervisor opens and locks a file, and forks a worker that inherits the lock. The
supervisor closes its descriptor and opens the file again, to wait for the worker. The worker runs
`sh -c 'job &'`. All of them share one process group. The mount is cut off beyond its lease, and
another mount takes the lock and saves the protected file. Then the job writes that file.
With --session, the supervisor keeps its descriptor, and the worker is a daemon (two forks and
setsid) that has the descriptor. The job is in the worker's process group.
Expected: an orphan that has started after a holder in its process group gets EIO
(docs/processes.md#lost-locks).
With --control, the supervisor closes its descriptor and does not open the file again.
"""

import fcntl
import os
import subprocess
import sys
import time

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

HAS_OWN_SESSION = "--session" in sys.argv


def run_worker(directory, signal_directory):
    if HAS_OWN_SESSION:
        os.setsid()
        if os.fork():
            return
    time.sleep(0.1)  # The kernel records the start of a process in ticks of 10 ms.
    job = (
        f"touch {signal_directory}/started; "
        f"until [ -e {signal_directory}/resumed ]; do sleep 0.1; done; "
        f"printf old > {directory}/data; touch {signal_directory}/finished"
    )
    print("job:", subprocess.run(["sh", "-c", f"({job}) &"], capture_output=True).stderr)


def run_supervisor(directory, signal_directory):
    descriptor = os.open(f"{directory}/lock", os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    if os.fork() == 0:
        return run_worker(directory, signal_directory)
    if HAS_OWN_SESSION:
        os.wait()
    if IS_CONTROL or not HAS_OWN_SESSION:
        os.close(descriptor)
    if not IS_CONTROL and not HAS_OWN_SESSION:
        os.open(f"{directory}/lock", os.O_RDONLY)
    time.sleep(600)


def run_case():
    with start_cluster("--servers=1", "--sites=2", "--lease=3s", "-o", "busy_poll=0") as cluster:
        signal_directory = cluster.work_directory
        for name in ("lock", "data"):
            write_file(cluster.get_path(1, name), b"")
        cluster.start_caller(run_supervisor, cluster.get_path(0), signal_directory)
        require_within((signal_directory / "started").exists)
        cluster.partition_nodes("site-0")
        fcntl.flock(os.open(cluster.get_path(1, "lock"), os.O_RDWR), fcntl.LOCK_EX)
        write_file(cluster.get_path(1, "data"), b"new")
        cluster.heal_partitions()
        require_within(lambda: cluster.count_locks("lost"), description="the loss of the lock")
        (signal_directory / "resumed").touch()
        require_within((signal_directory / "finished").exists)
        return b"new", read_file(cluster.get_path(1, "data"))


run_reproducer(run_case)
