"""A shell that never held a lock gets EIO for unrelated files, because another process lost one.

Trigger: a background process inherits a flock from a parent that exits, and loses it when the
session expires. An unrelated shell then opens the lock file with `exec 9<`, which duplicates and
closes a descriptor, and creates another file.
Expected: the create succeeds.
Control: the shell opens /dev/null instead.
"""

import fcntl

from support.cluster import start_cluster
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--sites=2", "--lease=2s") as cluster:
        lock_path, other_path = cluster.get_path(0, "lock"), cluster.get_path(0, "other")
        cluster.run_shell(f"flock {lock_path} sh -c 'sleep 100 &'", 10)
        cluster.flush_mount(0)
        with open(cluster.get_path(1, "lock")) as lock_file:
            cluster.partition_nodes("site-0")
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        cluster.heal_partitions()
        require_within(lambda: cluster.count_locks("lost") == 1)
        opened_path = "/dev/null" if IS_CONTROL else lock_path
        script = f"exec 9<{opened_path} && echo x > {other_path} && echo ok"
        return "ok", cluster.run_shell(script, 10)


run_reproducer(run_case)
