"""A former owner deletes another user's saved file from a sticky directory.

Trigger: no fault. Two root processes on mount 1 keep writing a file of user 1000 in a sticky
directory. Mount 0 gives the file to root. After that has returned, root renames the file on mount
1, and user 1000 unlinks the new name there.
The daemon of mount 1 lacks CAP_DAC_READ_SEARCH, as in a container, so it has no file handles.
Expected: EPERM in every round.
With --control, the daemon keeps that capability.
"""

import os
import signal
import time

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, run_reproducer

ROUND_COUNT = 30


def start_writer(path):
    descriptor = os.open(path, os.O_WRONLY)
    process_id = os.fork()
    if process_id == 0:
        try:
            while True:
                os.pwrite(descriptor, b"x", 0)
        finally:
            os._exit(0)
    os.close(descriptor)
    return process_id


def try_unlink_as_user(path):
    os.seteuid(1000)
    try:
        os.unlink(path)
        return True
    except PermissionError:
        return False
    finally:
        os.seteuid(0)


def run_round(cluster, name):
    path = cluster.get_path(1, name)
    write_file(path, b"x")
    os.chown(path, 1000, -1)
    writer_ids = [start_writer(path) for _ in range(2)]
    try:
        os.chown(cluster.get_path(0, name), 0, -1)
        time.sleep(0.03)
        os.rename(path, path + ".old")
        return try_unlink_as_user(path + ".old")
    finally:
        for process_id in writer_ids:
            os.kill(process_id, signal.SIGKILL)
            os.waitpid(process_id, 0)


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--rtt=1ms") as cluster:
        if not IS_CONTROL:
            cluster.command_lines["mount-1"][:0] = ["setpriv", "--bounding-set=-dac_read_search"]
            cluster.restart_node("mount-1")
        os.mkdir(cluster.get_path(1, "sticky"))
        os.chmod(cluster.get_path(1, "sticky"), 0o1777)
        unlink_count = sum(run_round(cluster, f"sticky/{index}") for index in range(ROUND_COUNT))
        return {"unlink_count": 0}, {"unlink_count": unlink_count}


run_reproducer(run_case)
