"""Calls through overlayfs fail after another mount has changed the permissions of a lower file.

Trigger: no fault. A mount is the lower layer of an overlay, which sends its requests with the
credentials of root. Another mount changes the owner, group and mode of its files. A user then
reads one, and changes the group and the mode of the others, which copies them up.
Expected: each call succeeds.
"""

import os

from support.cluster import start_cluster
from support.files import create_object, read_file
from support.processes import run_command
from support.runner import run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

GROUP_IDS = [62000, 62001]
CALLS = {"read": (read_file,), "chown": (os.chown, -1, GROUP_IDS[0]), "chmod": (os.chmod, 0o2750)}


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms") as cluster:
        upper, work, merged = (cluster.work_directory / name for name in ("up", "work", "merged"))
        for directory in (upper, work, merged, cluster.get_path(0, "lower")):
            os.mkdir(directory)
        options = f"lowerdir={cluster.get_path(1, 'lower')},upperdir={upper},workdir={work}"
        run_command("mount", "-t", "overlay", "-o", options, "overlay", merged)
        user = cluster.start_user_process(USER_ID, GROUP_IDS)
        results = []
        for name, (function, *arguments) in CALLS.items():
            remote_path = cluster.get_path(0, f"lower/{name}")
            create_object(remote_path, USER_ID, 0o644, b"data", OTHER_USER_ID)
            assert user.run_call(read_file, merged / name) == b"data"
            os.chown(remote_path, -1, GROUP_IDS[1])
            os.chmod(remote_path, 0o2700)
            results.append(user.run_call(function, merged / name, *arguments))
        return [b"data", "OK", "OK"], results


run_reproducer(run_case)
