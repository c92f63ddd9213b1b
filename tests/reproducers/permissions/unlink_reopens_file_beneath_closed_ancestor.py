"""Deleting a secret beneath a closed directory makes the servers send it to a restricted mount.

Trigger: no fault. A restricted mount has another user's 0644 file open. The owner runs chmod 700 on
its directory and then writes a secret to the file, which the descriptor cannot read. The owner then
unlinks the file.
Expected: the descriptor still does not return the secret.
With --control, the owner does not unlink the file.
"""

import os

from support.cluster import start_cluster
from support.files import create_object, write_file
from support.mounts import start_mount
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--rtt=4ms", "--lease=4s", "-o", "busy_poll=0"
    ) as cluster:
        directory_path = f"{cluster.get_path(0)}/project"
        create_object(directory_path, OTHER_USER_ID, 0o755)
        create_object(f"{directory_path}/settings", OTHER_USER_ID, 0o644, b"public")
        restricted_path = start_mount(cluster, "workstation")
        reader = cluster.start_user_process(USER_ID)
        descriptor = reader.run_call(os.open, f"{restricted_path}/project/settings", os.O_RDONLY)

        os.chmod(directory_path, 0o700)
        write_file(f"{directory_path}/settings", b"secret")
        contents = [reader.run_call(os.pread, descriptor, 100, 0)]
        if not IS_CONTROL:
            os.unlink(f"{directory_path}/settings")
        contents.append(reader.run_call(os.pread, descriptor, 100, 0))
        print(f"reads before and after the unlink: {contents}")
        return "is_secret_read=False", f"is_secret_read={b'secret' in contents}"


run_reproducer(run_case)
