"""A restricted mount loses access beneath a search-only directory when its session is replaced.

Trigger: /home has mode 0711 and /home/user belongs to the credential's user. The office is cut off
for longer than the lease period, so each mount opens a new session. Nothing is discarded, and no
permission changes.
Expected: the open descriptor, the working directory and a mount with subdir=home/user keep working.
With --control, /home has mode 0755.
"""

import os
import time

from support.cluster import start_cluster
from support.files import create_object, read_file, write_file
from support.mounts import start_mount
from support.processes import get_status, require_within
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID


def get_session_id(mount_path):
    return get_status(mount_path)["session"]["session_id"]


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--rtt=4ms", "--lease=2s", "-o", "busy_poll=0"
    ) as cluster:
        trusted_path = cluster.get_path(0)
        create_object(f"{trusted_path}/home", 0, 0o755 if IS_CONTROL else 0o711)
        create_object(f"{trusted_path}/home/user", USER_ID, 0o700)
        create_object(f"{trusted_path}/home/user/source", USER_ID, 0o644, b"source")
        root_path = start_mount(cluster, "workstation")
        subdir_path = start_mount(cluster, "subdir", mount_options="subdir=home/user")
        user = cluster.start_user_process(USER_ID)
        user.run_call(os.chdir, f"{root_path}/home/user")
        descriptor = user.run_call(os.open, "build.log", os.O_CREAT | os.O_WRONLY)

        def run_calls(output_name):
            return {
                "write to the descriptor": user.run_call(os.write, descriptor, b"x"),
                "relative read": user.run_call(read_file, "source"),
                "relative create": user.run_call(write_file, output_name, b"x"),
                "read on the subdir mount": user.run_call(read_file, f"{subdir_path}/source"),
            }

        expected = run_calls("first")
        if list(expected.values()) != [1, b"source", "OK", b"source"]:
            raise RuntimeError(f"calls failed before the cut: {expected}")
        session_id = get_session_id(root_path)
        cluster.partition_nodes("site-0")
        time.sleep(5)
        cluster.heal_partitions()
        require_within(lambda: get_session_id(root_path) not in (0, session_id))
        time.sleep(5)
        if get_status(root_path)["discarded"] is not None:
            raise RuntimeError("the mount discarded epochs")
        return expected, run_calls("second")


run_reproducer(run_case)
