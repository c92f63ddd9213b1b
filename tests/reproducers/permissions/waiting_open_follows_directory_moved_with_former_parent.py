"""An open reads a file that only ever existed beneath a closed directory.

Trigger: no fault; one round trip takes 60 ms. Two users share mount 1. One, who holds no
descriptor, opens public/release/project/links/key, a symlink to ../key, and waits for the lease on
links. Meanwhile the owner moves project into private, which has mode 0700, and then moves its
former parent release there too. After both calls have returned, the owner creates project/key.
Expected: each open fails with EACCES or ENOENT, because no state of the writer's history lets that
user reach the file.
With --control, the owner omits the second rename.
"""

import os
import time

from support.cluster import start_cluster
from support.files import create_object, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

ROUND_COUNT = 3
PROJECT = "public/release/project"


def write_secret(base_path):
    os.rename(f"{base_path}/{PROJECT}", f"{base_path}/private/project")
    if not IS_CONTROL:
        os.rename(f"{base_path}/public/release", f"{base_path}/private/release")
    write_file(f"{base_path}/private/project/key", b"secret")


def rehearse_changes(base_path):
    """Obtains the leases that make the calls of write_secret local."""
    for source, name in [(PROJECT, "project"), ("public/release", "release")]:
        os.rename(f"{base_path}/{source}", f"{base_path}/private/{name}")
        os.rename(f"{base_path}/private/{name}", f"{base_path}/{source}")
    write_file(f"{base_path}/{PROJECT}/key", b"")
    os.unlink(f"{base_path}/{PROJECT}/key")


def run_round(cluster):
    remote_path, local_path = (cluster.get_path(index, "tree") for index in range(2))
    owner, reader = map(cluster.start_user_process, [USER_ID, OTHER_USER_ID])
    for directory in ["", "public", "public/release", PROJECT, f"{PROJECT}/links"]:
        create_object(f"{local_path}/{directory}", USER_ID, 0o755)
    assert owner.run_call(os.mkdir, f"{local_path}/private", 0o700) == "OK"
    os.symlink("../key", f"{remote_path}/{PROJECT}/links/key")
    cluster.run_mount_command("suspend", 0)
    assert owner.run_call(rehearse_changes, local_path) == "OK"
    reader.start_call(read_file, f"{local_path}/{PROJECT}/links/key")
    time.sleep(0.01)
    assert owner.run_call(write_secret, local_path) == "OK"
    return reader.get_result()


def run_case():
    results = []
    for _ in range(ROUND_COUNT):
        with start_cluster("--servers=1", "--rtt=60ms", "-o", "busy_poll=0") as cluster:
            results.append(run_round(cluster))
    print(results)
    return "0 secrets are read", f"{results.count(b'secret')} secrets are read"


run_reproducer(run_case)
