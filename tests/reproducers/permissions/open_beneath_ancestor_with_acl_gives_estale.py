"""An open fails with ESTALE beside a chmod -R that denies no access, if ancestors have ACLs.

Trigger: no fault. A process has its working directory beneath 0750 directories of another user, as
after `sudo -u`, and reads its own file by a relative path. Those directories have an ACL entry for
a third user. Another mount runs `chmod -R g+w` on the tree, once per round.
Expected: each open succeeds.
With --control, the directories have no ACL.
"""

import collections
import os
import time

from support.cluster import start_cluster
from support.files import create_object, get_outcome, read_file
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

ROUND_COUNT = 5


def count_errors(path, stop_path):
    counts = collections.Counter()
    while not os.path.exists(stop_path):
        counts[get_outcome(read_file, path)] += 1
    del counts["ok"]
    return counts


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=40ms", "-o", "busy_poll=0") as cluster:
        error_counts = collections.Counter()
        for round_index in range(ROUND_COUNT):
            writer_path, reader_path = (cluster.get_path(index, round_index) for index in range(2))
            top_path = writer_path
            for name in ("", "project", "project/build"):
                create_object(f"{top_path}/{name}", USER_ID, 0o750)
            if not IS_CONTROL:
                run_command("setfacl", "-R", "-m", "u:61009:rx", top_path)
            writer_path += "/project/build"
            reader_path += "/project/build"
            for name in ("work", "work/a", "work/a/b", "work/a/b/c"):
                create_object(f"{writer_path}/{name}", OTHER_USER_ID, 0o755)
            path = "a/b/c/file"
            create_object(f"{writer_path}/work/{path}", OTHER_USER_ID, 0o664, b"data")
            os.chdir(f"{reader_path}/work")
            reader = cluster.start_user_process(OTHER_USER_ID)
            assert reader.run_call(read_file, path) == b"data"
            stop_path = cluster.work_directory / f"stop-{round_index}"
            reader.start_call(count_errors, path, stop_path)
            time.sleep(0.1)
            run_command("chmod", "-R", "g+w", top_path)
            stop_path.touch()
            error_counts += reader.get_result()
        return "errors={}", f"errors={dict(error_counts)}"


run_reproducer(run_case)
