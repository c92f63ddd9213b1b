"""After a discard, another user lists the secret names in a mount's 0700 root directory.

Trigger: while the mount is isolated, the owner deletes a file in the 0700 root of the mount and
then runs chmod 755 on it. Another user opens that directory. The isolation outlasts the lease, so
both changes are discarded. Nobody runs `epochfs recover`.
Expected: the descriptor fails, or does not list the deleted name.
With --control, the directory is a child of the root.
"""

import os
import time

from support.cluster import start_cluster
from support.files import write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--rtt=4ms", "--lease=4s", "-o", "busy_poll=0"
    ) as cluster:
        path = cluster.get_path(0, "child" if IS_CONTROL else "")
        os.makedirs(path, exist_ok=True)
        os.chmod(path, 0o700)
        write_file(f"{path}/secret", b"")
        cluster.flush_mount(0)
        reader = cluster.start_user_process(OTHER_USER_ID)

        cluster.partition_nodes("mount-0")
        os.unlink(f"{path}/secret")
        os.chmod(path, 0o755)
        descriptor = reader.run_call(os.open, path, os.O_RDONLY)
        assert reader.run_call(os.listdir, descriptor) == []
        time.sleep(8)
        cluster.heal_partitions()
        require_within(lambda: cluster.get_status(0)["discarded"])
        require_within(lambda: cluster.count_sessions(0) > 1)

        names = reader.run_call(os.listdir, descriptor)
        print(f"listing after the discard: {names}")
        return "is_secret_listed=False", f"is_secret_listed={names == ['secret']}"


run_reproducer(run_case)
