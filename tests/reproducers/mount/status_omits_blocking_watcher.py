"""`status` does not name the mount for which an append waits, if that mount only watches the file.

Trigger: mount 1 has a log open, as `tail -f` does, and is paused. Mount 0 appends to it.
Expected: the status of mount 0 names mount 1.
"""

import os
import signal

from support.cluster import start_cluster
from support.files import write_file
from support.processes import wait_until
from support.runner import run_reproducer


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=4ms", "--lease=60s") as cluster:
        path = cluster.get_path(0, "log")
        write_file(path, b"")
        holder = cluster.start_user_process(0)
        holder.run_call(os.open, cluster.get_path(1, "log"), os.O_RDONLY)
        write_file(path, b"first", "ab")  # Recalls the leases of mount 1.
        cluster.send_signal("mount-1", signal.SIGSTOP)
        caller_id = cluster.start_caller(write_file, path, b"second", "ab")
        blockers = wait_until(lambda: cluster.get_status(0)["blockers"], 10) or []
        print(cluster.run_mount_command("status", 0).stdout)
        assert cluster.wait_for_caller(caller_id, 0) is None, "the append has not waited"
        cluster.send_signal("mount-1", signal.SIGCONT)
        assert cluster.wait_for_caller(caller_id, 60) == 0
        return ["mount-1"], [blocker["holder"]["name"] for blocker in blockers]


run_reproducer(run_case)
