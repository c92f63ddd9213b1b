"""A stat fails with ESTALE after another mount's completed move, beneath a closed ancestor.

Trigger: no fault or concurrent call. A process has its working directory beneath a 0700 directory
of another user. Another mount runs chmod on the working directory, and moves a known directory into
it. The process then calls stat on a new file in the moved directory.
Expected: each stat succeeds. With --control, the ancestor has mode 0755.
"""

import os

from support.files import create_object, get_outcome, write_file
from support.runner import IS_CONTROL, run_on_mounts
from support.user_process import OTHER_USER_ID, USER_ID, UserProcess

ROUND_COUNT = 15


def run_case(mount_paths):
    create_object(f"{mount_paths[0]}/home", USER_ID, 0o755 if IS_CONTROL else 0o700)
    results = []
    for round_index in range(ROUND_COUNT):
        writer_path, reader_path = (f"{path}/home/{round_index}" for path in mount_paths)
        os.makedirs(f"{writer_path}/staging/output")
        os.chdir(reader_path)
        os.stat("staging/output")
        user = UserProcess(OTHER_USER_ID)
        os.chmod(writer_path, 0o775)
        write_file(f"{writer_path}/staging/output/file", b"data")
        os.rename(f"{writer_path}/staging/output", f"{writer_path}/output")
        results.append(user.run_call(get_outcome, os.stat, "output/file"))
    return ["ok"] * ROUND_COUNT, results


run_on_mounts(run_case)
