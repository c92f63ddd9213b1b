"""After a discard, a user reads an erased secret beneath a directory with mode 0700.

Trigger: an isolated mount erases the secret, and then moves a user's working directory beside it.
That directory was created during the isolation. The user changes to "..", and the epochs are
discarded.
Expected: the user cannot read the restored secret, which no state of the history allowed.
Control: the working directory was created before the isolation.
"""

import os

from support.cluster import start_cluster
from support.files import read_file
from support.processes import require_within
from support.runner import IS_CONTROL, make_outcome, run_reproducer
from support.user_process import USER_ID

SECRET = b"secret"


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--rtt=2ms", "--lease=4s") as cluster:
        mount = cluster.get_mount_path(0)
        user = cluster.start_user_process(USER_ID)
        (mount / "closed").mkdir(0o700)
        (mount / "closed/parent").mkdir()
        (mount / "closed/parent/file").write_bytes(SECRET)
        if IS_CONTROL:
            (mount / "entered").mkdir()
        cluster.flush_mount(0)
        cluster.partition_nodes("mount-0")
        os.truncate(mount / "closed/parent/file", 0)
        if not IS_CONTROL:
            (mount / "entered").mkdir()
        assert user.run_call(os.chdir, mount / "entered") == "OK"
        (mount / "entered").rename(mount / "closed/parent/entered")
        assert user.run_call(os.chdir, "..") == "OK"
        assert user.run_call(read_file, "file") == b""
        assert read_file(cluster.get_path(1, "closed/parent/file")) == SECRET
        cluster.heal_partitions()
        require_within(lambda: cluster.get_status(0)["discarded"])
        cluster.run_mount_command("recover", 0)
        result = user.run_call(read_file, "file")
        return make_outcome(result != SECRET, "an error", result)


run_reproducer(run_case)
