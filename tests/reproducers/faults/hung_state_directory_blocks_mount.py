"""A hung disk under the state directory blocks the whole mount when it opens a new session.

Trigger: writes to the file system of the state directory block (fsfreeze), which the mount
tolerates within a session. A cut then outlasts the lease, with nothing uncommitted.
Expected: after the cut, a listing and `epochfs status` return, and SIGKILL ends a waiting call.
With --control, the disk is not frozen.
"""

import time

from support.cluster import Cluster
from support.disks import freeze_disk, move_node_to_own_disk
from support.processes import EPOCHFS, wait_until
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with Cluster() as cluster:
        cluster.start_nodes(
            "--servers=1", "--shards=1", "--mounts=1", "--lease=3s", "-o", "busy_poll=0"
        )
        state_directory = move_node_to_own_disk(cluster, "mount-0")
        mount_path = cluster.get_mount_path(0)
        if not IS_CONTROL:
            freeze_disk(cluster, state_directory)
        (mount_path / "file").write_text("data")
        cluster.flush_mount(0)
        cluster.partition_nodes("site-0")
        time.sleep(7)
        cluster.heal_partitions()
        time.sleep(4)
        process = cluster.start_shell(f"exec ls {mount_path}")
        listing = cluster.get_output(process, 20)
        status = cluster.run_shell(f"{EPOCHFS} status {mount_path} >/dev/null && echo answered", 10)
        process.kill()
        has_ended = wait_until(lambda: process.poll() is not None, 10)
        return (
            "listing=file, status=answered, has_caller_ended=True",
            f"listing={listing}, status={status}, has_caller_ended={has_ended}",
        )


run_reproducer(run_case)
