"""On a restricted mount, `getcwd` returns a path with the daemon's temporary name.

Trigger: no fault. Another mount moves or exchanges the working directory, or its parent, into a
directory that the credential may not list (0733) or may not search (0700).
Expected: `getcwd` gives the new path or ENOENT.
In the control, that directory has mode 0777.
With --subdirectory, the process then changes into a subdirectory.
"""

import itertools
import os
import sys

from support.cluster import start_cluster
from support.files import LIBC, create_object
from support.mounts import restrict_mount
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

AT_FDCWD = -100
RENAME_EXCHANGE = 2


def move_directory(base_path):
    os.rename(f"{base_path}/old/work", f"{base_path}/new/absent")
    return "new/absent"


def exchange_directories(base_path, names=("old/work", "new/job")):
    source, target = (f"{base_path}/{name}".encode() for name in names)
    assert LIBC.renameat2(AT_FDCWD, source, AT_FDCWD, target, RENAME_EXCHANGE) == 0
    return "new/job"


def exchange_in_reverse(base_path):
    return exchange_directories(base_path, ("new/job", "old/work"))


def run_case():
    changes = (move_directory, exchange_directories, exchange_in_reverse)
    modes = [0o777] if IS_CONTROL else [0o733, 0o700]
    with start_cluster("--servers=1", "--rtt=4ms") as cluster:
        restrict_mount(cluster, "mount-1")
        users = [cluster.start_user_process(USER_ID) for _ in range(2)]
        failures = []
        for index, (change, mode, suffix) in enumerate(
            itertools.product(changes, modes, ("", "/source"))
        ):
            base_path, user_path = (cluster.get_path(mount, index) for mount in range(2))
            for name in ("", "old", "new", "new/job", "old/work", "old/work/source"):
                create_object(f"{base_path}/{name}", 0, 0o777)
            assert users[0].run_call(os.chdir, f"{user_path}/old/work{suffix}") == "OK"
            assert users[1].run_call(os.chdir, f"{user_path}/new/job") == "OK"
            os.chmod(f"{base_path}/new", mode)
            new_name = change(base_path)
            if "--subdirectory" in sys.argv and not suffix:
                if users[0].run_call(os.chdir, "source") == "OK":
                    suffix = "/source"
            path = users[0].run_call(os.getcwd)
            print(change.__name__, oct(mode), repr(path))
            if path not in ("ENOENT", f"{user_path}/{new_name}{suffix}"):
                failures.append(path)
        return [], failures


run_reproducer(run_case)
