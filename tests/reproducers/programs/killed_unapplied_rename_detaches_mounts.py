"""A killed rename or rmdir that changed nothing unmounts a tmpfs beneath its directory.

Trigger: the call waits for a lease of another mount, which is paused for 2 s, and is killed.
Expected: the tmpfs stays mounted, and getcwd works in the directory.
Control: the process is not killed.
"""

import os
import signal
import time

from support.cluster import start_cluster
from support.files import get_outcome, write_file
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1") as cluster:
        actual = {}
        calls = {"rename": lambda path: os.rename(path, f"{path}.old"), "rmdir": os.rmdir}
        for name, call in calls.items():
            path = cluster.get_path(0, f"{name}/build")
            os.makedirs(f"{path}/scratch")
            run_command("mount", "-t", "tmpfs", "scratch", f"{path}/scratch")
            write_file(f"{path}/scratch/file", b"data")
            os.listdir(cluster.get_path(1, f"{name}/build"))
            os.chdir(path)
            cluster.send_signal("mount-1", signal.SIGSTOP)
            caller_id = cluster.start_caller(lambda: get_outcome(call, path) != "ok")
            time.sleep(1)
            if not IS_CONTROL:
                os.kill(caller_id, signal.SIGTERM)
            time.sleep(1)
            cluster.send_signal("mount-1", signal.SIGCONT)
            cluster.wait_for_caller(caller_id, 30)
            actual[name] = get_outcome(os.getcwd), os.listdir("scratch")
        return dict.fromkeys(actual, ("ok", ["file"])), actual


run_reproducer(run_case)
