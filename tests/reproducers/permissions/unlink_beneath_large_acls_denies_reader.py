"""An unlink makes an open, world-readable file unreadable on a restricted mount.

Trigger: no fault. Two 0755 ancestors of a 0644 file each have an ACL that admits 130 users and
denies nobody. A restricted mount has the file open, and another mount unlinks it.
Expected: the descriptor returns the content.
With --control, each ACL names 10 users.
"""

import os

from support.cluster import start_cluster
from support.files import create_object
from support.mounts import start_mount
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--rtt=4ms", "-o", "busy_poll=0"
    ) as cluster:
        acl = ",".join(f"u:{2000 + index}:rx" for index in range(10 if IS_CONTROL else 130))
        for name, owner_id in (("team", 0), ("team/project", OTHER_USER_ID)):
            create_object(cluster.get_path(0, name), owner_id, 0o755)
            run_command("setfacl", "-m", acl, cluster.get_path(0, name))
        path = cluster.get_path(0, "team/project/file")
        create_object(path, OTHER_USER_ID, 0o644, b"data")
        restricted_path = start_mount(cluster, "workstation")
        reader = cluster.start_user_process(USER_ID)
        descriptor = reader.run_call(os.open, f"{restricted_path}/team/project/file", os.O_RDONLY)
        os.unlink(path)
        return b"data", reader.run_call(os.pread, descriptor, 100, 0)


run_reproducer(run_case)
