"""On a restricted mount, `status` of an uncached symlink describes the mount that holds the link.

Trigger: no fault. A symbolic link leads to mount 1. `epochfs status` gets its path on a mount with
a restricted credential, which has never looked it up.
Expected: the status of mount 1.
Control: a `readlink` first caches the link.
"""

import os

from support.cluster import start_cluster
from support.mounts import start_mount
from support.processes import get_status
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=2ms", "-o", "busy_poll=0") as cluster:
        link_path = f"{start_mount(cluster, 'restricted')}/project/output"
        os.mkdir(cluster.get_path(0, "project"))
        os.symlink(cluster.get_path(1), cluster.get_path(0, "project/output"))
        cluster.flush_mount(0)
        if IS_CONTROL:
            os.readlink(link_path)
        node_names = {pid: name for name, pid in cluster.pids.items()}
        return "mount-1", node_names[get_status(link_path)["daemon_pid"]]


run_reproducer(run_case)
