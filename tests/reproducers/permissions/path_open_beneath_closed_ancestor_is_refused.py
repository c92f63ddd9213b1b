"""An open with O_PATH from a working directory beneath a closed ancestor is refused.

Trigger: no fault and no race, one mount. Root runs chmod 700 on top. A user who works in top/work
gets a new name there, and opens it with O_PATH, as cp and mv do with their target.
Expected: as on ext4, the open succeeds and detaches no mount, and `cp -r source target` creates
target/source.
With --control, the mode is 711, which admits the user.
"""

import os
import subprocess

from support.cluster import start_cluster
from support.files import create_object, get_outcome, read_file, write_file
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID


def open_path(name):
    os.close(os.open(name, os.O_PATH))


def enter_closed_tree(cluster, name):
    """Returns the path of a directory, and a user process that has it as working directory."""
    work_path = cluster.get_path(0, f"{name}/work")
    os.mkdir(cluster.get_path(0, name))
    for path in (work_path, f"{work_path}/source", f"{work_path}/target"):
        create_object(path, USER_ID, 0o755)
    create_object(f"{work_path}/source/notes", USER_ID, 0o644, b"source")
    create_object(f"{work_path}/target/notes", USER_ID, 0o644, b"saved")
    write_file(f"{work_path}/file", b"covered")
    if name == "file_mount":
        run_command("mount", "--bind", "/etc/passwd", f"{work_path}/file")
    elif name == "directory_mount":
        run_command("mount", "-t", "tmpfs", "none", f"{work_path}/target")
    user = cluster.start_user_process(USER_ID)
    user.run_call(os.chdir, work_path)
    user.run_call(os.stat, ".")
    os.chmod(cluster.get_path(0, name), 0o711 if IS_CONTROL else 0o700)
    os.listdir(work_path)
    return work_path, user


def check_open(cluster, name, target_name):
    work_path, user = enter_closed_tree(cluster, name)
    outcome = user.run_call(get_outcome, open_path, target_name)
    has_mount = f"{work_path}/{target_name} ".encode() in read_file("/proc/self/mounts")
    return outcome if has_mount == name.endswith("_mount") else f"{outcome}, detached"


def check_copy(cluster):
    work_path, user = enter_closed_tree(cluster, "copy")
    exit_status = user.run_call(subprocess.call, ["cp", "-r", "source", "target"])
    return exit_status, read_file(f"{work_path}/target/notes")


def run_case():
    options = ("--servers=1", "--shards=1", "--edges=0", "--mounts=1", "--rtt=1ms")
    with start_cluster(*options) as cluster:
        return ["ok", "ok", "ok", (0, b"saved")], [
            check_open(cluster, "file", "file"),
            check_open(cluster, "file_mount", "file"),
            check_open(cluster, "directory_mount", "target"),
            check_copy(cluster),
        ]


run_reproducer(run_case)
