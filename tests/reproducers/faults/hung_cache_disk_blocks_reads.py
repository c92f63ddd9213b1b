"""A read of a file waits without a timeout if the disk of the mount's cache hangs.

Trigger: a file is in the disk cache, and the disk of the state directory stops answering. The
servers are healthy.
Expected: the read is a cache miss, and returns the file within 45 s.
With --control, the disk keeps working.
"""

import os

from support.cluster import Cluster
from support.disks import move_node_to_nested_disk
from support.runner import IS_CONTROL, run_reproducer

SIZE_BYTES = 1 << 20


def run_case():
    with Cluster() as cluster:
        cluster.start_nodes("--servers=1", "--shards=1", "--mounts=1", "-o", "busy_poll=0")
        block_disk = move_node_to_nested_disk(cluster, "mount-0")
        path = cluster.get_mount_path(0) / "file"
        path.write_bytes(os.urandom(SIZE_BYTES))
        cluster.stop_node("mount-0")
        cluster.start_node("mount-0")
        if not IS_CONTROL:
            block_disk()
        return str(SIZE_BYTES), cluster.run_shell(f"cat {path} | wc -c", 45)


run_reproducer(run_case)
