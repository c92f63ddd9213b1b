"""A daemon without a free descriptor answers EACCES to a member of a file's group.

Trigger: the daemon is at its RLIMIT_NOFILE for 3 s. Another mount makes a cached file readable by
its group, and a user who has that group as a supplementary one opens it.
Expected: the call succeeds, at the latest when the limit is lifted.
With --control, the limit is not lowered.
"""

import os
import resource

from support.cluster import Cluster
from support.runner import IS_CONTROL, run_reproducer

USER_ID = 61001
GROUP_ID = 61005


def run_case():
    with Cluster() as cluster:
        cluster.start_nodes("--servers=1", "--shards=1", "-o", "busy_poll=0")
        reader_path, owner_path = (cluster.get_mount_path(index) / "file" for index in range(2))
        owner_path.write_text("data")
        os.chown(owner_path, 0, GROUP_ID)
        owner_path.chmod(0o600)
        reader_path.read_text()
        process_id = cluster.pids["mount-0"]
        limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
        if not IS_CONTROL:
            descriptors = set(map(int, os.listdir(f"/proc/{process_id}/fd")))
            first_free_descriptor = min(set(range(len(descriptors) + 1)) - descriptors)
            resource.prlimit(process_id, resource.RLIMIT_NOFILE, (first_free_descriptor, limits[1]))
        owner_path.chmod(0o640)
        process = cluster.start_shell(
            f"setpriv --reuid {USER_ID} --regid {USER_ID} --groups {GROUP_ID} cat {reader_path}"
        )
        cluster.get_output(process, 3)
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
        return "data", cluster.get_output(process, 20).rpartition(": ")[2]


run_reproducer(run_case)
