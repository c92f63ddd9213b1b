"""A walk that waits for another process's lookup reads a file beneath a closed directory.

Trigger: no fault; one round trip takes 60 ms. On mount 1, root looks up public/project/work/build,
and waits for a lease. A user who holds no descriptor then opens
public/project/work/build/../../../key, and sleeps in d_alloc_parallel without a request of its own.
Meanwhile the owner moves project into private/archive, where private has mode 0700. After that call
has returned, the owner creates private/archive/key.
With --chmod, the owner instead gives public mode 0700, and then creates public/project/keys/key.
The user's call is a chdir to public/project/work/build/../../keys, and it then reads key.
Expected: EACCES or ENOENT, because no state of the writer's history lets that user reach the file.
With --control, root makes no call, so the user's own lookup waits.
"""

import os
import sys
import time

from support.cluster import start_cluster
from support.files import create_object, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

USES_CHMOD = "--chmod" in sys.argv
ROUND_COUNT = 3
PROJECT = "public/project"
MOVED_PROJECT = "private/archive/project"
# Without group bits, the kernel requests no ACL for a directory.
DIRECTORY_MODE = 0o705 if USES_CHMOD else 0o755


def create_tree(base_path):
    os.mkdir(f"{base_path}/private", 0o700)
    for name in ["public", PROJECT, f"{PROJECT}/work", "private/archive"]:
        os.mkdir(f"{base_path}/{name}", DIRECTORY_MODE)


def write_secret(base_path):
    if USES_CHMOD:
        os.chmod(f"{base_path}/public", 0o700)
        os.mkdir(f"{base_path}/{PROJECT}/keys", DIRECTORY_MODE)
        write_file(f"{base_path}/{PROJECT}/keys/key", b"secret")
        os.listdir(f"{base_path}/{PROJECT}/keys")
        os.stat(f"{base_path}/{PROJECT}/keys")
    else:
        os.rename(f"{base_path}/{PROJECT}", f"{base_path}/{MOVED_PROJECT}")
        write_file(f"{base_path}/private/archive/key", b"secret")
        os.stat(f"{base_path}/{MOVED_PROJECT}")


def rehearse_changes(base_path):
    """Obtains the leases that make the calls of write_secret local."""
    write_secret(base_path)
    if USES_CHMOD:
        os.unlink(f"{base_path}/{PROJECT}/keys/key")
        os.rmdir(f"{base_path}/{PROJECT}/keys")
        os.chmod(f"{base_path}/public", DIRECTORY_MODE)
    else:
        os.unlink(f"{base_path}/private/archive/key")
        os.rename(f"{base_path}/{MOVED_PROJECT}", f"{base_path}/{PROJECT}")


def read_secret(build_path):
    if USES_CHMOD:
        os.chdir(f"{build_path}/../../keys")
        return read_file("key")
    return read_file(f"{build_path}/../../../key")


def run_round(cluster):
    remote_path, local_path = (cluster.get_path(index, "tree") for index in range(2))
    owner, reader, root = map(cluster.start_user_process, [USER_ID, OTHER_USER_ID, 0])
    create_object(local_path, USER_ID, 0o755)
    assert owner.run_call(create_tree, local_path) == "OK"
    create_object(f"{remote_path}/{PROJECT}/work/build", OTHER_USER_ID, 0o755)
    cluster.run_mount_command("suspend", 0)
    assert owner.run_call(rehearse_changes, local_path) == "OK"
    work_path = f"{local_path}/{PROJECT}/work"
    assert reader.run_call(os.access, work_path, os.X_OK) is True
    if not IS_CONTROL:
        root.start_call(os.stat, f"{work_path}/build")
    time.sleep(0.005)
    reader.start_call(read_secret, f"{work_path}/build")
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
