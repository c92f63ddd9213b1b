"""On a restricted mount, `unlink("../output")` deletes the file in the old parent.

Trigger: another mount moves the working directory `old/work` to `new/job`, and `new` has mode 0733.
So the credential may search and change `new`, but not list it. There is no fault and no race. The
user's call starts three seconds after the `rename` has returned.

Expected: `new/output` is deleted, and `old/output` remains. In the control, the mode is 0777.
"""

import os
import time

from support.cluster import start_cluster
from support.files import create_object
from support.mounts import restrict_mount
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID


def run_case():
    with start_cluster("--servers=1") as cluster:
        restrict_mount(cluster, "mount-1")
        os.chdir(cluster.get_path(0))
        for name, mode in (("old", 0o777), ("new", 0o777 if IS_CONTROL else 0o733)):
            create_object(name, 0, mode)
            create_object(f"{name}/output", USER_ID, 0o644, name.encode())
        create_object("old/work", USER_ID, 0o755)
        user = cluster.start_user_process(USER_ID)
        user.run_call(os.chdir, cluster.get_path(1, "old/work"))
        os.rename("old/work", "new/job")
        time.sleep(3)
        outcome = user.run_call(os.unlink, "../output")
        remaining_names = [name for name in ("old", "new") if os.path.exists(f"{name}/output")]
        return ("OK", ["old"]), (outcome, remaining_names)


if __name__ == "__main__":
    run_reproducer(run_case)
