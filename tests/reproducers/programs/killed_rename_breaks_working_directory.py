"""A killed mv takes effect, but unmounts a tmpfs and leaves ".." and getcwd wrong on its own mount.

Trigger: another mount has listed a directory once, so a rename of it waits for that mount after it
is applied. The renaming process is killed during that wait.
Expected: "../config" is the file of the new parent, getcwd works, and the tmpfs stays mounted.
Control: the process is not killed.
"""

import os
import signal
import time

from support.cluster import start_cluster
from support.files import get_outcome, read_file, write_file
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--rtt=100ms") as cluster:
        mount = cluster.get_path(0)
        for name in ("old/build/scratch", "new"):
            os.makedirs(f"{mount}/{name}")
        for name in ("old", "new"):
            write_file(f"{mount}/{name}/config", name.encode())
        run_command("mount", "-t", "tmpfs", "scratch", f"{mount}/old/build/scratch")
        write_file(f"{mount}/old/build/scratch/file", b"data")
        os.listdir(cluster.get_path(1, "old/build"))
        os.chdir(f"{mount}/old/build")
        caller_id = cluster.start_caller(os.rename, f"{mount}/old/build", f"{mount}/new/build")
        time.sleep(0.7)
        if not IS_CONTROL:
            os.kill(caller_id, signal.SIGTERM)
        cluster.wait_for_caller(caller_id, 30)
        time.sleep(3)
        assert os.listdir(cluster.get_path(1, "old")) == ["config"]
        actual = [read_file("../config"), get_outcome(os.getcwd), os.listdir("scratch")]
        return [b"new", "ok", ["file"]], actual


run_reproducer(run_case)
