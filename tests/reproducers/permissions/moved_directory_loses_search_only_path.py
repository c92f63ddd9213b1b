"""A restricted mount gets EACCES in its own directory after a remote rename and a new session.

Trigger: /home has mode 0711. Another mount renames /home/user, and moves /project into it. A
restricted mount has working directories in both, and a second one has subdir=home/user. They keep
working. The office is then cut off for longer than the lease period. Nothing is discarded.
Expected: both working directories and the subdir mount keep working.
With --control, nothing is renamed.
"""

import os
import time

from support.cluster import start_cluster
from support.files import create_object, write_file
from support.mounts import start_mount
from support.processes import get_status, require_within
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID


def get_session_id(mount_path):
    return get_status(mount_path)["session"]["session_id"]


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--rtt=4ms", "--lease=4s", "-o", "busy_poll=0"
    ) as cluster:
        trusted_path = cluster.get_path(0)
        create_object(f"{trusted_path}/home", 0, 0o711)
        for name in ("home/user", "project"):
            create_object(f"{trusted_path}/{name}", USER_ID, 0o700)
        root_path = start_mount(cluster, "workstation")
        subdir_path = start_mount(cluster, "subdir", mount_options="subdir=home/user")
        home_shell, project_shell = (cluster.start_user_process(USER_ID) for _ in range(2))
        home_shell.run_call(os.chdir, f"{root_path}/home/user")
        project_shell.run_call(os.chdir, f"{root_path}/project")
        if not IS_CONTROL:
            os.rename(f"{trusted_path}/home/user", f"{trusted_path}/home/renamed")
            os.rename(f"{trusted_path}/project", f"{trusted_path}/home/renamed/project")

        def create_files(name):
            return {
                "home": home_shell.run_call(write_file, name, b"x"),
                "project": project_shell.run_call(write_file, name, b"x"),
                "subdir": home_shell.run_call(write_file, f"{subdir_path}/{name}.subdir", b"x"),
            }

        expected = create_files("first")
        if set(expected.values()) != {"OK"}:
            raise RuntimeError(f"calls failed before the cut: {expected}")
        session_id = get_session_id(root_path)
        cluster.partition_nodes("site-0")
        time.sleep(8)
        cluster.heal_partitions()
        require_within(lambda: get_session_id(root_path) not in (0, session_id))
        time.sleep(3)
        if get_status(root_path)["discarded"] is not None:
            raise RuntimeError("the mount discarded epochs")
        return expected, create_files("second")


run_reproducer(run_case)
