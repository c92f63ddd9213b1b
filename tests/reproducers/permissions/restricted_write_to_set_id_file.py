"""A restricted mount refuses a permitted write to a set-id file through an O_RDWR descriptor.

Trigger: no fault. A user opens another user's file of mode 04777 with O_RDWR, and writes.
Expected: as on ext4, the write succeeds and clears the set-user-ID bit.
With --control, the descriptor has O_WRONLY.
"""

import os

from support.cluster import start_cluster
from support.files import create_object
from support.mounts import start_mount
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--rtt=4ms", "--lease=4s", "-o", "busy_poll=0"
    ) as cluster:
        trusted_path = f"{cluster.get_path(0)}/program"
        create_object(trusted_path, OTHER_USER_ID, 0o4777, b"old")
        restricted_path = f"{start_mount(cluster, 'workstation')}/program"
        user = cluster.start_user_process(USER_ID)
        descriptor = user.run_call(
            os.open, restricted_path, os.O_WRONLY if IS_CONTROL else os.O_RDWR
        )
        result = user.run_call(os.write, descriptor, b"new")
        return "result=3 mode=100777", f"result={result} mode={os.stat(trusted_path).st_mode:o}"


run_reproducer(run_case)
