"""The holder of a lost lock gets no EIO, because the lock file's opener has opened it again.

Trigger: a shell takes a flock, starts a detached job that inherits it, and reopens the lock file
for its next job. The session expires, and another mount takes the lock and saves a state file.
Expected: the job's write to the state file fails with EIO.
Control: the shell only closes the lock file.
"""

import fcntl
import os

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--lease=2s") as cluster:
        mount, local = cluster.get_path(0), cluster.work_directory
        write_file(cluster.get_path(1, "lock"), b"")
        os.mkfifo(local / "start")
        cluster.start_shell(
            f"""
            exec 9<{mount}/lock; flock 9
            ( (read <{local}/start; echo -n first holder >{mount}/state; touch {local}/done) & )
            exec 9<{"&-" if IS_CONTROL else f"{mount}/lock"}
            touch {local}/ready; sleep 100"""
        )
        require_within((local / "ready").exists)
        cluster.partition_nodes("mount-0")
        with open(cluster.get_path(1, "lock")) as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            write_file(cluster.get_path(1, "state"), b"second holder")
        cluster.heal_partitions()
        require_within(lambda: cluster.count_sessions(0) > 1)
        write_file(local / "start", b"\n")
        require_within((local / "done").exists)
        return b"second holder", read_file(cluster.get_path(1, "state"))


run_reproducer(run_case)
