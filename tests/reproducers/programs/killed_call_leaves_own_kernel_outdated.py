"""After a killed append or chown, only its own mount keeps the old size or owner.

Trigger: another mount has the file open, so the call waits for it after it is applied. The caller
is killed during that wait.
Expected: on both mounts, sendfile finds the appended bytes and the new owner may call fchmod.
Control: the caller is not killed.
"""

import os
import signal
import time

from support.cluster import start_cluster
from support.files import get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID


def count_appended_bytes(descriptor):
    return os.sendfile(os.pipe()[1], descriptor, 3, 100)


def change_mode_as_user(descriptor):
    os.seteuid(USER_ID)
    outcome = get_outcome(os.fchmod, descriptor, 0o600)
    os.seteuid(0)
    return outcome


def run_case():
    with start_cluster("--servers=1", "--rtt=200ms") as cluster:
        actual = {}
        for name, change_file, use_descriptor in (
            ("append", lambda path: write_file(path, b"new", "ab"), count_appended_bytes),
            ("chown", lambda path: os.chown(path, USER_ID, -1), change_mode_as_user),
        ):
            path = cluster.get_path(0, name)
            write_file(path, b"ol")
            descriptors = [os.open(cluster.get_path(index, name), os.O_RDONLY) for index in (0, 1)]
            os.chmod(path, 0o640)
            write_file(path, b"d", "ab")
            caller_id = cluster.start_caller(change_file, path)
            time.sleep(0.3)
            if not IS_CONTROL:
                os.kill(caller_id, signal.SIGTERM)
            cluster.wait_for_caller(caller_id, 30)
            time.sleep(3)
            actual[name] = list(map(use_descriptor, descriptors))
        return {"append": [3, 3], "chown": ["ok", "ok"]}, actual


run_reproducer(run_case)
