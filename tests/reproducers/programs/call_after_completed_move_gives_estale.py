"""A relative path gives ESTALE without a race if it contains the name of the working directory.

Trigger: no fault. Another mount moves a user's working directory `project` into `archive`, and then
closes `archive`. Both calls have returned when the user opens the relative path `project/file`.
Expected: the open succeeds, because its path passes no closed directory.
Control: the subdirectory has another name than the working directory.
"""

import errno
import os
import time

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

RELATIVE_PATH = "source/file" if IS_CONTROL else "project/file"


def open_after_signal(working_directory, ready_descriptor, start_descriptor):
    os.chdir(working_directory)
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    os.write(ready_descriptor, b"x")
    os.read(start_descriptor, 1)
    try:
        os.open(RELATIVE_PATH, os.O_RDONLY)
    except OSError as error:
        return error.errno


def run_case():
    with start_cluster("--servers=1") as cluster:
        os.chdir(cluster.get_path(1))
        os.mkdir("archive")
        os.makedirs(os.path.dirname(f"project/{RELATIVE_PATH}"))
        write_file(f"project/{RELATIVE_PATH}", b"x")
        ready_pipe, start_pipe = os.pipe(), os.pipe()
        caller_id = cluster.start_caller(
            open_after_signal, cluster.get_path(0, "project"), ready_pipe[1], start_pipe[0]
        )
        os.read(ready_pipe[0], 1)
        os.rename("project", "archive/project")
        os.chmod("archive", 0o700)
        time.sleep(1)
        os.write(start_pipe[1], b"x")
        code = cluster.wait_for_caller(caller_id, 20)
        return "ok", "ok" if code == 0 else errno.errorcode.get(code, code)


run_reproducer(run_case)
