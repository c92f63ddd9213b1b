"""The bind of a Unix socket fails with ESTALE in a working directory beneath a closed ancestor.

Trigger: no fault and no race. A process has its working directory beneath a 0700 directory of
another user, as after `sudo -u`. Another mount runs chmod on the working directory. The process
then binds a socket to a relative path. The kernel does not restart bind after ESTALE.
Expected: each bind succeeds.
With --control, the ancestor has mode 0755.
"""

import os
import socket

from support.files import create_object
from support.runner import IS_CONTROL, run_on_mounts
from support.user_process import OTHER_USER_ID, USER_ID, UserProcess

ROUND_COUNT = 5


def bind_socket(path):
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(path)


def run_case(mount_paths):
    create_object(f"{mount_paths[0]}/home", USER_ID, 0o755 if IS_CONTROL else 0o700)
    results = []
    for round_index in range(ROUND_COUNT):
        create_object(f"{mount_paths[0]}/home/{round_index}", OTHER_USER_ID, 0o755)
        os.chdir(f"{mount_paths[1]}/home/{round_index}")
        user = UserProcess(OTHER_USER_ID)
        os.chmod(f"{mount_paths[0]}/home/{round_index}", 0o775)
        results.append(user.run_call(bind_socket, "server.socket"))
    return ["OK"] * ROUND_COUNT, results


run_on_mounts(run_case)
