"""After `epochfs recover`, another user's old descriptor reads the secret of a 0600 file.

Trigger: while the mount is isolated, the owner truncates a 0600 file and runs chmod 644. Another
user opens the empty file. The isolation outlasts the lease, so both changes are discarded. Root
runs `epochfs recover`, and the owner reads the file, which has its secret and mode 0600 again.
Expected: the other user's descriptor never returns the secret. Before the owner's read it gives
EIO.
With --control, the isolation ends before the lease does.
"""

import os
import time

from support.cluster import start_cluster
from support.files import create_object, read_file
from support.processes import get_status, require_within, run_epochfs
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID


def erase_and_publish(path):
    os.truncate(path, 0)
    os.chmod(path, 0o644)


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--rtt=4ms", "--lease=4s", "-o", "busy_poll=0"
    ) as cluster:
        mount_path = cluster.get_path(0)
        path = f"{mount_path}/log"
        create_object(path, USER_ID, 0o600, b"secret")
        run_epochfs("flush", mount_path)
        owner = cluster.start_user_process(USER_ID)
        reader = cluster.start_user_process(OTHER_USER_ID)

        cluster.partition_nodes("mount-0")
        owner.run_call(erase_and_publish, path)
        descriptor = reader.run_call(os.open, path, os.O_RDONLY)
        if not isinstance(descriptor, int):
            raise RuntimeError(f"the open during the isolation returned {descriptor}")
        time.sleep(0 if IS_CONTROL else 8)
        cluster.heal_partitions()
        require_within(lambda: IS_CONTROL or get_status(mount_path)["discarded"])
        time.sleep(1)
        run_epochfs("recover", mount_path)

        contents = [reader.run_call(os.pread, descriptor, 100, 0)]
        owner.run_call(read_file, path)
        contents.append(reader.run_call(os.pread, descriptor, 100, 0))
        print(f"mode={os.stat(path).st_mode:o} reads before and after the owner's: {contents}")
        return "is_secret_read=False", f"is_secret_read={b'secret' in contents}"


run_reproducer(run_case)
