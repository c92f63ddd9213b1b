"""After an expiry without loss, the daemon itself unmounts a tmpfs on an idle mount.

Trigger: while an idle mount is paused beyond its lease, another mount renames "current" to
"previous", and "next" to "current". Each has a tmpfs beneath it. No process on the idle mount
looks up any of these names.
Expected: a process in the old "current" keeps its working directory and the tmpfs beneath it.
Control: the mount is not paused.
"""

import os
import signal
import time

from support.cluster import start_cluster
from support.files import get_outcome, write_file
from support.processes import require_within, run_command
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=2ms", "--lease=4s") as cluster:
        mount, remote = cluster.get_path(0), cluster.get_path(1)
        for name in ("current", "next"):
            os.makedirs(f"{mount}/{name}/scratch")
            run_command("mount", "-t", "tmpfs", "scratch", f"{mount}/{name}/scratch")
        write_file(f"{mount}/current/scratch/file", b"data")
        cluster.flush_mount(0)
        os.chdir(f"{mount}/current")
        if not IS_CONTROL:
            cluster.send_signal("mount-0", signal.SIGSTOP)
        os.rename(f"{remote}/current", f"{remote}/previous")
        os.rename(f"{remote}/next", f"{remote}/current")
        cluster.send_signal("mount-0", signal.SIGCONT)
        require_within(lambda: IS_CONTROL or cluster.count_sessions(0) == 2)
        time.sleep(2)
        return ["ok", ["file"]], [get_outcome(os.getcwd), os.listdir("scratch")]


run_reproducer(run_case)
