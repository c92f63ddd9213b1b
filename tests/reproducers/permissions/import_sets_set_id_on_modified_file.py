"""A user writes to an unfinished import, which then makes that content set-user-ID root.

Trigger: no fault. The source has a large program of user 0 with mode 04775. A member of its group
writes to the copy while the import is filling it.
Expected: the write is refused, or the result lacks either the user's bytes or the set-user-ID bit.
On the source, such a write clears the bit.
With --control, the user writes after the import.
"""

import os
import stat
import time

from support.cluster import start_cluster
from support.files import create_object, write_file
from support.processes import run_epochfs
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

GROUP_ID = 61042
USER_BYTES = b"the user's code"


def write_when_visible(path, stop_path):
    while not os.path.exists(stop_path) and not (os.path.exists(path) and os.stat(path).st_size):
        time.sleep(0.01)
    descriptor = os.open(path, os.O_WRONLY)
    os.write(descriptor, USER_BYTES)
    os.close(descriptor)


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--rtt=4ms", "--lease=20s", "-o", "busy_poll=0"
    ) as cluster:
        source_path, stop_path = f"{cluster.directory}/source", f"{cluster.directory}/stop"
        create_object(source_path, 0, 0o755)
        create_object(f"{source_path}/program", 0, 0o4775, os.urandom(200 << 20), GROUP_ID)
        copy_path = f"{cluster.get_path(0)}/tools/program"
        user = cluster.start_user_process(USER_ID, [GROUP_ID])
        if not IS_CONTROL:
            user.start_call(write_when_visible, copy_path, stop_path)
        run_epochfs("import", source_path, "/tools", *cluster.get_admin_options(), check=False)
        write_file(stop_path, b"")
        if IS_CONTROL:
            user.start_call(write_when_visible, copy_path, stop_path)
        result = user.get_result()
        status = os.stat(copy_path)
        with open(copy_path, "rb") as file:
            prefix = file.read(len(USER_BYTES))
        print(f"write={result} mode={status.st_mode:o} user_id={status.st_uid} prefix={prefix}")
        is_escalated = prefix == USER_BYTES and bool(status.st_mode & stat.S_ISUID)
        return "user_bytes_are_set_user_id=False", f"user_bytes_are_set_user_id={is_escalated}"


run_reproducer(run_case)
