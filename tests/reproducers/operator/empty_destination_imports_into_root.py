"""`import SOURCE ""` gives the root of the file system the owner and mode of SOURCE.

Trigger: a script imports a user's 0700 home directory, and its destination variable is empty.
Expected: a usage error, as for an empty id. Other users can still list the root.
Control: the destination is /home.
"""

import os

from support.cluster import start_cluster
from support.files import create_object
from support.processes import run_epochfs
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "-o", "busy_poll=0") as cluster:

        def get_root_access():
            status = os.stat(cluster.get_path(0))
            return f"user_id={status.st_uid} mode={status.st_mode:o}"

        source_path = f"{cluster.directory}/source"
        create_object(source_path, USER_ID, 0o700)
        expected = get_root_access()
        destination = "/home" if IS_CONTROL else ""
        run_epochfs("import", source_path, destination, *cluster.get_admin_options(), check=False)
        return expected, get_root_access()


run_reproducer(run_case)
