"""A restricted subdir mount fails with EACCES after harmless changes to its ancestors.

Trigger: no fault. /home has mode 0711, and a restricted mount has subdir=home/user/project. Another
mount changes the mode of /home/user from 0755 to 0750, and a third creates /home/other.
Expected: the owner can still read its project.
With --control, /home has mode 0755.
"""

import os

from support.cluster import start_cluster
from support.files import create_object, read_file, write_file
from support.mounts import start_mount
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=2", "--rtt=4ms", "--lease=20s", "-o", "busy_poll=0"
    ) as cluster:
        home_path = f"{cluster.get_path(0)}/home"
        create_object(home_path, 0, 0o755 if IS_CONTROL else 0o711)
        create_object(f"{home_path}/user", USER_ID, 0o755)
        create_object(f"{home_path}/user/project", USER_ID, 0o755)
        subdir_path = start_mount(cluster, "workstation", mount_options="subdir=home/user/project")
        user = cluster.start_user_process(USER_ID)
        if user.run_call(os.listdir, subdir_path) != []:
            raise RuntimeError("the new mount cannot be listed")

        os.chmod(f"{home_path}/user", 0o750)
        os.mkdir(f"{cluster.get_path(1)}/home/other")
        write_file(f"{home_path}/user/project/source", b"source")
        return [b"source"] * 3, [
            user.run_call(read_file, f"{subdir_path}/source") for _ in range(3)
        ]


run_reproducer(run_case)
