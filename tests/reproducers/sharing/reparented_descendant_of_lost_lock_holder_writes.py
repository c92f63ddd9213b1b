"""A background job of the holder of a lost lock overwrites the next holder's saved data.

Trigger: a process holds an flock, and runs `sh -c 'job &'` through subprocess, which closes its
descriptors. The shell exits, and the holder waits for the job's output. The mount is cut off beyond
its lease, and another mount takes the lock and saves the protected file. Then the job writes it.
Expected: each change by a descendant of the holder fails with EIO (docs/processes.md#lost-locks).
With --control, the shell waits for the job, which so keeps its parent.
"""

import fcntl
import os
import subprocess
import time

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer


def run_job_under_lock(directory, signal_directory):
    fcntl.flock(os.open(f"{directory}/lock", os.O_RDWR), fcntl.LOCK_EX)
    job = (
        f"touch {signal_directory}/started; "
        f"until [ -e {signal_directory}/resumed ]; do sleep 0.1; done; "
        f"printf old > {directory}/data"
    )
    script = f"({job}) &" + (" wait" if IS_CONTROL else "")
    print("job:", subprocess.run(["sh", "-c", script], capture_output=True).stderr)


def run_case():
    with start_cluster("--servers=1", "--sites=2", "--lease=3s", "-o", "busy_poll=0") as cluster:
        for name in ("lock", "data"):
            write_file(cluster.get_path(1, name), b"")
        holder = cluster.start_caller(
            run_job_under_lock, cluster.get_path(0), cluster.work_directory
        )
        require_within((cluster.work_directory / "started").exists)
        cluster.partition_nodes("site-0")
        fcntl.flock(os.open(cluster.get_path(1, "lock"), os.O_RDWR), fcntl.LOCK_EX)
        write_file(cluster.get_path(1, "data"), b"new")
        cluster.heal_partitions()
        require_within(lambda: cluster.count_locks("lost"), description="the loss of the lock")
        time.sleep(0.5)
        (cluster.work_directory / "resumed").touch()
        assert cluster.wait_for_caller(holder, 20) == 0
        return b"new", read_file(cluster.get_path(1, "data"))


run_reproducer(run_case)
