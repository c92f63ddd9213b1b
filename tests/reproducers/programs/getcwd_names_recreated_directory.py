"""After another mount removes a working directory, `getcwd` still returns its path.

Trigger: no fault and no race. A process on mount 0 works in build/. Mount 1 removes that directory
and creates another of the same name.
Expected: `getcwd` fails with ENOENT, as on ext4, instead of naming the other directory.
Control: mount 0 removes and creates the directory.
"""

import os

from support.runner import IS_CONTROL, run_on_mounts


def run_case(mount_paths):
    os.mkdir(f"{mount_paths[0]}/build")
    os.chdir(f"{mount_paths[0]}/build")
    path = f"{mount_paths[0 if IS_CONTROL else 1]}/build"
    os.rmdir(path)
    os.mkdir(path)
    assert os.stat(".").st_nlink == 0
    try:
        return "ENOENT", os.getcwd()
    except FileNotFoundError:
        return "ENOENT", "ENOENT"


run_on_mounts(run_case)
