"""An open through the overlay of a rootless container gives EACCES after an ancestor's chmod.

Trigger: no fault and no race, one mount. A user mounts an overlay in a user namespace, with its
lower layer on epochfs. Another user of that namespace owns a file with mode 0600 there. The mode
of a directory above the layer changes from 0755 to 0750, which denies nothing to either of them.
With --rename, that directory is moved instead.
Expected: the owner of the file can still read it, as on ext4.
With --listing, that user then also gets a private directory, and lists it in new threads.
With --control, that directory does not change.
"""

import ctypes
import os
import sys
from concurrent.futures import ThreadPoolExecutor

from support.cluster import start_cluster
from support.files import LIBC, create_object, get_outcome, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

CLONE_NEWNS, CLONE_NEWUSER = 0x20000, 0x10000000
SUBORDINATE_ID, INNER_ID = 100000, 1


def enter_namespaces():
    assert LIBC.unshare(CLONE_NEWUSER | CLONE_NEWNS) == 0


def start_container(lower_path, scratch_path):
    for name in ("upper", "work", "merged"):
        os.mkdir(f"{scratch_path}/{name}")
    options = f"lowerdir={lower_path},upperdir={scratch_path}/upper,workdir={scratch_path}/work"
    options += ",userxattr" if "--listing" in sys.argv else ""
    target = f"{scratch_path}/merged".encode()
    if LIBC.mount(b"overlay", target, b"overlay", 0, options.encode()) != 0:
        raise OSError(ctypes.get_errno(), "mount")
    os.chdir(target)
    os.setgid(INNER_ID)
    os.setuid(INNER_ID)


def list_in_new_thread(path):
    with ThreadPoolExecutor() as executor:
        return executor.submit(get_outcome, os.listdir, path).result()


def list_merged_directory(container, lower_path):
    os.chown(lower_path, SUBORDINATE_ID, SUBORDINATE_ID)
    os.chmod(lower_path, 0o700)
    assert container.run_call(write_file, "home/file", b"data") == "OK"
    return [container.run_call(list_in_new_thread, "home") for _ in range(3)]


def run_case():
    options = ("--servers=1", "--shards=1", "--edges=0", "--mounts=1", "--rtt=1ms")
    with start_cluster(*options) as cluster:
        scratch_path = cluster.work_directory / "scratch"
        create_object(scratch_path, USER_ID, 0o755)
        for name in ("archive", "images", "images/layer", "images/layer/home"):
            create_object(cluster.get_path(0, name), USER_ID, 0o755)
        create_object(cluster.get_path(0, "images/layer/key"), SUBORDINATE_ID, 0o600, b"data")
        container = cluster.start_user_process(USER_ID)
        container.run_call(enter_namespaces)
        for name in ("uid_map", "gid_map"):
            id_map = f"0 {USER_ID} 1\n{INNER_ID} {SUBORDINATE_ID} 1\n"
            write_file(f"/proc/{container.pid}/{name}", id_map.encode())
        lower_path = cluster.get_path(0, "images/layer")
        assert container.run_call(start_container, lower_path, scratch_path) == "OK"
        assert container.run_call(read_file, "key") == b"data"

        if not IS_CONTROL and "--rename" in sys.argv:
            os.rename(cluster.get_path(0, "images"), cluster.get_path(0, "archive/images"))
            lower_path = cluster.get_path(0, "archive/images/layer")
        elif not IS_CONTROL:
            os.chmod(cluster.get_path(0, "images"), 0o750)
        if "--listing" in sys.argv:
            return ["ok"] * 3, list_merged_directory(container, f"{lower_path}/home")
        return [b"data"] * 3, [container.run_call(read_file, "key") for _ in range(3)]


run_reproducer(run_case)
