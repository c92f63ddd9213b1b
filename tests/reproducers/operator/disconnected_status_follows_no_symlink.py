"""On a disconnected mount, `status` of an uncached symlink succeeds with the wrong mount.

Trigger: mount 0 is partitioned, and has never looked up a symbolic link that leads to mount 1.
Expected: `status` and `stats` of the link fail. Those of the mount point succeed.
Control: mount 0 stays connected, and all succeed.
"""

import os

from support.cluster import start_cluster
from support.processes import EPOCHFS, run_command
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=2ms") as cluster:
        os.symlink(cluster.get_path(1), cluster.get_path(1, "link"))
        cluster.flush_mount(1)
        if not IS_CONTROL:
            cluster.partition_nodes("mount-0")
        outcomes = []
        for command in (["status"], ["stats", "--count=1"]):
            run_command(EPOCHFS, *command, cluster.get_path(0))
            result = run_command(EPOCHFS, *command, cluster.get_path(0, "link"), check=False)
            outcomes.append((result.returncode != 0, "symlink" in result.stderr))
        return [(not IS_CONTROL, not IS_CONTROL)] * 2, outcomes


run_reproducer(run_case)
