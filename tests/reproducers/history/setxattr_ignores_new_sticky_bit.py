"""After another mount's `chmod +t`, a user who is not the owner can still set a `user.*` attribute.

Trigger: a user on mount 1 has opened root's directory of mode 0777. Mount 0 changes the mode to
01777. One second after that call has returned, the user overwrites an attribute with `fsetxattr`.
For a second directory, mount 0 clears the sticky bit instead.

Expected: the first call fails with EPERM, and the second succeeds. In the control, mount 1 changes
the modes.
"""

import os
import time

from support.cluster import start_cluster
from support.files import create_object
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

MODE_CHANGES = {"tightened": (0o777, 0o1777), "loosened": (0o1777, 0o777)}


def run_case():
    with start_cluster("--servers=1") as cluster:
        user = cluster.start_user_process(USER_ID)
        actual = {}
        for name, (old_mode, new_mode) in MODE_CHANGES.items():
            create_object(cluster.get_path(0, name), 0, old_mode)
            os.setxattr(cluster.get_path(0, name), "user.state", b"old")
            descriptor = user.run_call(os.open, cluster.get_path(1, name), os.O_RDONLY)
            os.chmod(cluster.get_path(1 if IS_CONTROL else 0, name), new_mode)
            time.sleep(1)
            result = user.run_call(os.setxattr, descriptor, "user.state", b"new")
            actual[name] = result, os.getxattr(cluster.get_path(0, name), "user.state")
        return {"tightened": ("EPERM", b"old"), "loosened": ("OK", b"new")}, actual


if __name__ == "__main__":
    run_reproducer(run_case)
