"""`suspend` fails because of a file lock, and does not name the file.

Trigger: a process holds an `flock`.
Expected: the error has the path of that file within the mount.
"""

import fcntl
import os

from support.processes import run_epochfs
from support.runner import make_outcome, run_on_mounts

EXPECTED_TEXT = 'holds a file lock on "project/lock"'


def run_case(mount_paths):
    os.mkdir(f"{mount_paths[0]}/project")
    with open(f"{mount_paths[0]}/project/lock", "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        error_text = run_epochfs("suspend", mount_paths[0], check=False).stderr
    return make_outcome(EXPECTED_TEXT in error_text, EXPECTED_TEXT, error_text)


run_on_mounts(run_case)
