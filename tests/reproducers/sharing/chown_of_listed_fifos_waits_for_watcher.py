"""Each `chown` of a special file waits for a mount that has once listed it.

Trigger: one mount creates FIFOs. Another runs `lstat` on each, and opens none. The first then
changes their owner several times, and once more while the other mount is paused.
Expected: as with regular files, the last pass does not wait for that mount.
With --control, the files are regular.
"""

import os
import signal
import stat

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer

NAMES = ["first", "second", "third"]
# Below the time after which the servers give up on a paused mount.
TIMEOUT_SECONDS = 4


def change_owners(cluster, owner_id):
    for name in NAMES:
        os.chown(cluster.get_path(0, name), owner_id, owner_id)


def run_case():
    with start_cluster("--servers=1", "--shards=1") as cluster:
        for name in NAMES:
            os.mknod(cluster.get_path(0, name), stat.S_IFREG if IS_CONTROL else stat.S_IFIFO)
        for name in NAMES:
            os.lstat(cluster.get_path(1, name))
        for owner_id in range(1000, 1004):
            change_owners(cluster, owner_id)
        cluster.send_signal("mount-1", signal.SIGSTOP)
        caller_id = cluster.start_caller(change_owners, cluster, 0)
        exit_code = cluster.wait_for_caller(caller_id, TIMEOUT_SECONDS)
        cluster.send_signal("mount-1", signal.SIGCONT)
        return "exit_code=0", f"{exit_code=}"


run_reproducer(run_case)
