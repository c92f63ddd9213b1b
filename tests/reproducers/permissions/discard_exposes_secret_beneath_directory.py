"""After a discard, a user reads secrets that the writer had erased before it gave access.

Trigger: while the mount is isolated, the owner erases a secret in a private directory and then
gives access: once by chmod 755 of an ancestor, and once by moving the directory out of its 0700
parent. Another user makes each directory a working directory. The isolation outlasts the lease, so
the erasures and the loosenings are discarded together. Nobody runs `epochfs recover`.
Expected: the other user's relative reads fail or return the erased content.
With --control, the isolation ends before the lease does.
"""

import os
import time

from support.cluster import start_cluster
from support.files import create_object, read_file
from support.processes import get_status, require_within, run_epochfs
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID


def erase_and_publish(mount_path):
    os.truncate(f"{mount_path}/project/release/settings", 0)
    os.chmod(f"{mount_path}/project", 0o755)
    os.truncate(f"{mount_path}/private/release/settings", 0)
    os.rename(f"{mount_path}/private/release", f"{mount_path}/public/release")


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--rtt=4ms", "--lease=4s", "-o", "busy_poll=0"
    ) as cluster:
        mount_path = cluster.get_path(0)
        create_object(f"{mount_path}/public", USER_ID, 0o755)
        for name in ("project", "private"):
            create_object(f"{mount_path}/{name}", USER_ID, 0o700)
            create_object(f"{mount_path}/{name}/release", USER_ID, 0o755)
            create_object(f"{mount_path}/{name}/release/settings", USER_ID, 0o644, b"secret")
        run_epochfs("flush", mount_path)
        owner = cluster.start_user_process(USER_ID)
        readers = {
            name: cluster.start_user_process(OTHER_USER_ID)
            for name in ("project/release", "public/release")
        }

        cluster.partition_nodes("mount-0")
        results = [owner.run_call(erase_and_publish, mount_path)]
        for name, reader in readers.items():
            results.append(reader.run_call(os.chdir, f"{mount_path}/{name}"))
            results.append(reader.run_call(read_file, "settings"))
        if results != ["OK", "OK", b"", "OK", b""]:
            raise RuntimeError(f"the calls during the isolation returned {results}")
        time.sleep(0 if IS_CONTROL else 8)
        cluster.heal_partitions()
        require_within(lambda: IS_CONTROL or get_status(mount_path)["discarded"])
        time.sleep(1)

        contents = {
            name: reader.run_call(read_file, "settings") for name, reader in readers.items()
        }
        print(contents)
        exposed_names = [name for name, content in contents.items() if content == b"secret"]
        return "secret readable in []", f"secret readable in {exposed_names}"


run_reproducer(run_case)
