"""A permitted open gives ESTALE after one completed chmod of an ancestor on another mount.

Trigger: no fault, ACL or race for a name. A user's working directory on mount 1 is tree/top/work.
Mount 0 sets the mode of top to 0700. After that call has returned, the user opens source/file by
its relative path. Twelve independent processes do this at once, each in its own trees.
Expected: each open succeeds, as on ext4.
Control: the mode is 0755.
"""

import collections
import os
import signal
from concurrent.futures import ProcessPoolExecutor

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID, UserProcess

PROCESS_COUNT = 12
TREE_COUNT = 240


def open_after_chmod(owner_path, user_path):
    os.makedirs(f"{owner_path}/top/work/source")
    write_file(f"{owner_path}/top/work/source/file", b"content")
    for name in ("first", "second"):
        os.mkdir(f"{owner_path}/{name}")
    user = UserProcess(USER_ID)
    user.run_call(os.chdir, f"{user_path}/top/work")
    assert user.run_call(read_file, f"{user_path}/top/work/source/file") == b"content"
    os.chmod(f"{owner_path}/top", 0o755 if IS_CONTROL else 0o700)
    outcome = user.run_call(write_file, "source/file", b"new content")
    os.kill(user.pid, signal.SIGKILL)
    os.waitpid(user.pid, 0)
    return outcome


def run_case():
    with start_cluster("--servers=1", "--rtt=1ms", "-o", "busy_poll=0") as cluster:
        os.umask(0)
        names = [f"{index // 20}/{index}" for index in range(TREE_COUNT)]
        paths = [[cluster.get_path(mount_index, name) for name in names] for mount_index in (0, 1)]
        with ProcessPoolExecutor(PROCESS_COUNT) as executor:
            outcome_counts = collections.Counter(
                executor.map(open_after_chmod, *paths, chunksize=20)
            )
        return {"OK": TREE_COUNT}, dict(outcome_counts)


run_reproducer(run_case)
