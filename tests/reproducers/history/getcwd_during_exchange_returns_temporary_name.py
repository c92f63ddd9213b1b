"""`getcwd` returns the daemon's temporary name while another mount exchanges directories.

Trigger: no fault; one round trip takes 1 ms. One process on each mount renames and exchanges four
directories within their parent. On mount 1, a process in each of them calls `getcwd`.
Expected: each result is one of the directories' names. With --afterwards, only the results after
the last rename count, and each must be the present path.
With --control, only mount 1 moves directories.
"""

import os
import random
import sys
import time

from support.cluster import start_cluster
from support.files import LIBC
from support.processes import wait_until
from support.runner import IS_CONTROL, run_reproducer

IS_AFTERWARDS = "--afterwards" in sys.argv
DURATION_SECONDS = 4
NAMES = [f"d{index}" for index in range(5)]
AT_FDCWD = -100
RENAME_NOREPLACE = 1
RENAME_EXCHANGE = 2


def move_directories(parent_path):
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        source, target = (f"{parent_path}/{name}".encode() for name in random.sample(NAMES, 2))
        flags = random.choice([RENAME_NOREPLACE, RENAME_EXCHANGE])
        LIBC.renameat2(AT_FDCWD, source, AT_FDCWD, target, flags)
        time.sleep(random.uniform(0, 0.005))


def get_directory_name():
    try:
        return os.path.basename(os.getcwd())
    except FileNotFoundError:
        return "ENOENT"


def collect_names():
    names = set()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        names.add(get_directory_name().partition("\n")[0])
        time.sleep(0.0005)
    return names


def get_inode_id():
    return os.stat(".").st_ino


def run_case():
    with start_cluster("--servers=1", "--rtt=1ms", "-o", "busy_poll=0") as cluster:
        parent_paths = [cluster.get_path(index, "parent") for index in range(2)]
        users = [cluster.start_user_process(0) for _ in NAMES[1:]]
        for user, name in zip(users, NAMES):
            os.makedirs(f"{parent_paths[0]}/{name}")
            user.run_call(os.chdir, f"{parent_paths[1]}/{name}")
        inode_ids = [user.run_call(get_inode_id) for user in users]
        movers = [cluster.start_user_process(0) for _ in range(2)]
        for mover, path in zip(movers, [parent_paths[1]] * 2 if IS_CONTROL else parent_paths):
            mover.start_call(move_directories, path)
        for user in users:
            user.start_call(collect_names)
        names = set().union(*(user.get_result() for user in users))
        assert [mover.get_result() for mover in movers] == ["OK", "OK"]
        if not IS_AFTERWARDS:
            return set(), names - set(NAMES)
        names_by_id = {entry.inode(): entry.name for entry in os.scandir(parent_paths[0])}
        expected = [names_by_id[inode_id] for inode_id in inode_ids]

        def list_names():
            return [user.run_call(get_directory_name) for user in users]

        wait_until(lambda: list_names() == expected, 10)
        return expected, list_names()


run_reproducer(run_case)
