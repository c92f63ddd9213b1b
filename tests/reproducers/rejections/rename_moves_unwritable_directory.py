"""An unprivileged rename moves another user's directory, without write permission on it, to a new
parent.

Trigger: no fault. Root on mount 1 creates the regular file `inbox/entry`, and then exchanges it
with its own directory of mode 0700. An unprivileged process on mount 0 renames `inbox/entry` to
`claimed/M`.
Expected: the rename moves the regular file or fails with EACCES, so `claimed` contains no
directory.
With --control, root's process runs on mount 0 too.
"""
import ctypes
import itertools
import os
import random
import time

from support.cluster import start_cluster
from support.runner import IS_CONTROL, Outcome, run_reproducer

RUN_SECONDS, USER_ID = 15, 61001
AT_FDCWD, RENAME_EXCHANGE = -100, 2
LIBC = ctypes.CDLL(None, use_errno=True)


def replace_entries(directory, deadline):
    entry_path = f"{directory}/inbox/entry".encode()
    for index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
        staging_path = f"{directory}/staging/{index}".encode()
        os.mkdir(staging_path, 0o700)
        os.mknod(entry_path)
        if LIBC.renameat2(AT_FDCWD, staging_path, AT_FDCWD, entry_path, RENAME_EXCHANGE) == 0:
            time.sleep(0.05)
            LIBC.rmdir(entry_path)


def claim_entries(directory, deadline):
    os.setgroups([])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    for index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
        try:
            os.rename(f"{directory}/inbox/entry", f"{directory}/claimed/{index}")
        except (FileNotFoundError, PermissionError):
            time.sleep(random.uniform(0, 0.002))


def run_case():
    with start_cluster(
        "--servers=1", "--mounts=2", "--rtt=2ms", "-o", "busy_poll=0,allow_other"
    ) as cluster:
        for name, mode in (("staging", 0o700), ("inbox", 0o777), ("claimed", 0o777)):
            os.mkdir(cluster.get_path(0, name))
            os.chmod(cluster.get_path(0, name), mode)
        deadline = time.monotonic() + RUN_SECONDS
        cluster.start_caller(replace_entries, cluster.get_path(0 if IS_CONTROL else 1), deadline)
        cluster.start_caller(claim_entries, cluster.get_path(0), deadline)
        for process_id in list(cluster.caller_ids):
            if cluster.wait_for_caller(process_id, RUN_SECONDS + 20) != 0:
                raise RuntimeError(f"the caller with process_id={process_id} failed or timed out")
        entries = list(os.scandir(cluster.get_path(1, "claimed")))
        directory_count = sum(entry.is_dir() for entry in entries)
    return Outcome(
        not (directory_count > 0),
        f"expected no directory among {len(entries)} moved entries; got {directory_count} "
        "directories",
    )


run_reproducer(run_case)
