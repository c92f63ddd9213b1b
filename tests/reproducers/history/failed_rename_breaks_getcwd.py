"""After a `rename` of a directory has failed with ENOENT, `getcwd` in that directory fails.

Trigger: a process on mount 0 works in `project`, and has opened `staging`. Mount 1 removes
`staging`. The process then tries to move `project` into it. There is no fault and no race.

Expected: the call fails with ENOENT and changes nothing, so `getcwd` succeeds one second later. In
the control, mount 0 removes `staging`.
"""

import os
import time

from support.files import get_outcome
from support.runner import IS_CONTROL, run_on_mounts


def run_case(mount_paths):
    local_path, remote_path = mount_paths
    os.mkdir(f"{local_path}/project")
    os.mkdir(f"{local_path}/staging")
    os.chdir(f"{local_path}/project")
    descriptor = os.open(f"{local_path}/staging", os.O_RDONLY)
    os.rmdir(f"{local_path if IS_CONTROL else remote_path}/staging")
    rename_outcome = get_outcome(lambda: os.rename("../project", "project", dst_dir_fd=descriptor))
    time.sleep(1)
    actual = {"rename": rename_outcome, "getcwd": get_outcome(os.getcwd)}
    return {"rename": "ENOENT", "getcwd": "ok"}, actual


if __name__ == "__main__":
    run_on_mounts(run_case)
