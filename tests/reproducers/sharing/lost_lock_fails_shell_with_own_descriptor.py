"""A shell that never held a lock gets EIO for unrelated files, because another process lost one.

Trigger: a background process inherits a flock from a parent that exits, and loses it when the
session expires. An unrelated shell then opens the lock file with `exec 9<`, which duplicates and
closes a descriptor, and creates another file.
Expected: the create succeeds.
Control: the shell opens /dev/null instead.
"""

import time

from support.cluster import start_cluster
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--lease=2s") as cluster:
        lock_path, other_path = cluster.get_path(0, "lock"), cluster.get_path(0, "other")
        cluster.run_shell(f"flock {lock_path} sh -c 'sleep 100 &'", 10)
        cluster.flush_mount(0)
        cluster.partition_nodes("site-0")
        time.sleep(6)
        cluster.heal_partitions()
        require_within(lambda: cluster.count_sessions(0) > 1)
        opened_path = "/dev/null" if IS_CONTROL else lock_path
        script = f"exec 9<{opened_path} && echo x > {other_path} && echo ok"
        return "ok", cluster.run_shell(script, 10)


run_reproducer(run_case)
