"""close after open(O_RDONLY|O_TRUNC) does not save, if the path has a remotely moved directory.

Trigger: without edges, mount 1 reads a file several times, so its opens are delegated. Mount 0
moves the file's directory to another parent. Mount 1 opens the new path with O_RDONLY|O_TRUNC and
closes the descriptor. Its daemon then gets SIGKILL.
Expected: the file is empty on mount 0.
Control: the directory is not moved.
"""

import os
import signal
import time

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--lease=5s") as cluster:
        os.makedirs(cluster.get_path(0, "a/directory"))
        os.mkdir(cluster.get_path(0, "b"))
        name = "a/directory/file"
        write_file(cluster.get_path(0, name), b"secret")
        for _ in range(4):
            read_file(cluster.get_path(1, name))
        time.sleep(0.1)
        if not IS_CONTROL:
            os.rename(cluster.get_path(0, "a/directory"), cluster.get_path(0, "b/directory"))
            name = "b/directory/file"
        os.close(os.open(cluster.get_path(1, name), os.O_RDONLY | os.O_TRUNC))
        os.kill(cluster.pids["mount-1"], signal.SIGKILL)
        return b"", read_file(cluster.get_path(0, name))


run_reproducer(run_case)
