"""With sync=relay, syncfs fails with EIO after `epochfs recover`, although it has saved everything.

Trigger: a mount discards an epoch. A syncfs fails as expected, and the mount is recovered. A new
process then calls syncfs.
Expected: the call succeeds.
Control: sync=auto.
"""

import os
import time

from support.cluster import start_cluster
from support.processes import require_within, run_with_timeout
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    options = f"sync={'auto' if IS_CONTROL else 'relay'},busy_poll=0"
    with start_cluster("--servers=1", "--edges=0", "--lease=3s", "-o", options) as cluster:
        os.mkdir(cluster.get_path(0, "project"))
        cluster.flush_mount(0)
        cluster.partition_nodes("mount-0")
        os.mkdir(cluster.get_path(0, "project/discarded"))
        time.sleep(6)
        cluster.heal_partitions()
        require_within(lambda: cluster.get_status(0)["discarded"], 30, "the discard")
        print(run_with_timeout(["sync", "--file-system", cluster.get_path(0)], 30))
        time.sleep(1)
        cluster.run_mount_command("recover", 0)
        os.mkdir(cluster.get_path(0, "project/new"))
        return (0, ""), run_with_timeout(["sync", "--file-system", cluster.get_path(0)], 30)


run_reproducer(run_case)
