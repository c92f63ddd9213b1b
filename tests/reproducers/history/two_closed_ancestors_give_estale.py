"""An `open` gives ESTALE after another mount has closed two directories, without any race.

Trigger: a user on mount 1 works in `project/work`, and has `cache/object` open, which is a hard
link of `project/work/file`. Mount 0 runs `chmod 700` on `project` and on `cache`. One second after
both calls have returned, the user opens `file`. A second user's working directory `build` is moved
into `archive`, which is then closed, and that user opens `build`, a file in it.

Expected: both calls succeed, because their paths pass no closed directory. In the control,
`cache` and `archive` stay open.
"""

import os
import time

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID


def run_case():
    with start_cluster("--servers=1") as cluster:
        os.chdir(cluster.get_path(0))
        for path in ("project/work", "cache", "build", "archive"):
            os.makedirs(path)
        write_file("project/work/file", b"data")
        write_file("build/build", b"data")
        os.link("project/work/file", "cache/object")
        link_user, move_user = map(cluster.start_user_process, (USER_ID, OTHER_USER_ID))
        link_user.run_call(os.chdir, cluster.get_path(1, "project/work"))
        link_user.run_call(os.open, cluster.get_path(1, "cache/object"), os.O_RDONLY)
        move_user.run_call(os.chdir, cluster.get_path(1, "build"))
        os.rename("build", "archive/build")
        for path in ["project"] if IS_CONTROL else ["cache", "archive", "project"]:
            os.chmod(path, 0o700)
        time.sleep(1)
        actual = [link_user.run_call(read_file, "file"), move_user.run_call(read_file, "build")]
        return [b"data", b"data"], actual


if __name__ == "__main__":
    run_reproducer(run_case)
