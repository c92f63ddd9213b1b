"""A user creates a set-group-ID executable file of a group that the user is not in.

Trigger: no fault. Root on mount 0 runs chmod 2777 on a 0777 directory of group 61042. At about the
same time a user on mount 1, who is not in that group, creates a file there with mode 02755.
Expected: as on ext4, the file has the user's own group with the bit, or group 61042 without it.
With --control, the create starts after the chmod has returned.
"""

import os
import stat
import time

from support.cluster import start_cluster
from support.files import create_object
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

GROUP_ID = 61042
ROUND_COUNT = 20


def create_after_delay(path, delay_seconds):
    time.sleep(delay_seconds)
    os.close(os.open(path, os.O_CREAT | os.O_WRONLY, 0o2755))


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=2", "--rtt=40ms", "--lease=20s", "-o", "busy_poll=0"
    ) as cluster:
        user = cluster.start_user_process(USER_ID)
        results = []
        for round_index in range(ROUND_COUNT):
            admin_path, user_path = (
                f"{cluster.get_path(index)}/{round_index}" for index in range(2)
            )
            create_object(admin_path, 0, 0o777, group_id=GROUP_ID)
            user.run_call(os.listdir, user_path)
            if IS_CONTROL:
                os.chmod(admin_path, 0o2777)
            user.start_call(create_after_delay, f"{user_path}/program", 0.005 * round_index)
            if not IS_CONTROL:
                os.chmod(admin_path, 0o2777)
            if (result := user.get_result()) != "OK":
                raise RuntimeError(f"the create returned {result}")
            status = os.stat(f"{admin_path}/program")
            results.append((oct(stat.S_IMODE(status.st_mode)), status.st_gid))
        print(results)
        description = f"of {ROUND_COUNT} files have mode 02755 and group {GROUP_ID}"
        return f"0 {description}", f"{results.count(('0o2755', GROUP_ID))} {description}"


run_reproducer(run_case)
