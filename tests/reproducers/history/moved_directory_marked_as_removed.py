"""After a rename or rmdir that races with a move, the moved directory stays empty and unusable on
that mount.

Trigger: no fault, default settings. A process on mount 0 has the directory `output` open, which
holds a saved file. Mount 1 renames `output` to `previous` while mount 0 renames `next` to `output`.
Both succeed, in that order.
With --rmdir, mount 1 instead exchanges `output` with an empty `previous`, while mount 0 calls rmdir
on `output`.
Expected: after both calls have returned, mount 0 lists, reads and extends `previous`, like mount 1.
Control: the call of mount 0 starts after that of mount 1 has returned.
"""
import ctypes
import errno
import os
import random
import sys
import time

from support.cluster import start_cluster
from support.runner import IS_CONTROL, Outcome, run_reproducer

ROUND_COUNT, RECHECK_DELAY_SECONDS, USES_RMDIR = 15, 25, "--rmdir" in sys.argv
AT_FDCWD, RENAME_EXCHANGE = -100, 2
libc = ctypes.CDLL(None, use_errno=True)


def move_directory(parent, start_time):
    time.sleep(max(0, start_time - time.monotonic()))
    return -libc.renameat2(
        AT_FDCWD,
        f"{parent}/output".encode(),
        AT_FDCWD,
        f"{parent}/previous".encode(),
        RENAME_EXCHANGE if USES_RMDIR else 0,
    )


def use_directory(path):
    """Returns the results of a listing, a read and a create in `path`."""
    results = []
    for function in (
        lambda: os.listdir(path),
        lambda: open(f"{path}/result").read(),
        lambda: os.mkdir(f"{path}/new") or os.rmdir(f"{path}/new"),
    ):
        try:
            results.append(function())
        except OSError as error:
            results.append(errno.errorcode[error.errno])
    return results


def run_case():
    expected, success_count = [["result"], "saved", None], 0
    with start_cluster("--servers=1", "--mounts=2") as cluster:
        for round_index in range(ROUND_COUNT):
            parent, remote_parent = (
                cluster.get_path(index, f"round-{round_index}") for index in range(2)
            )
            os.makedirs(f"{remote_parent}/output")
            with open(f"{remote_parent}/output/result", "w") as result_file:
                result_file.write("saved")
            empty_name = "previous" if USES_RMDIR else "next"
            os.mkdir(f"{remote_parent}/{empty_name}")
            os.stat(f"{parent}/{empty_name}")
            descriptor = os.open(f"{parent}/output", os.O_RDONLY)
            try:
                start_time = time.monotonic() + 0.1
                mover_id = cluster.start_caller(move_directory, remote_parent, start_time)
                exit_code = cluster.wait_for_caller(mover_id, 20) if IS_CONTROL else None
                time.sleep(max(0, start_time + random.uniform(0.002, 0.04) - time.monotonic()))
                try:
                    os.rmdir(f"{parent}/output") if USES_RMDIR else os.rename(
                        f"{parent}/next", f"{parent}/output"
                    )
                    success_count += 1
                except OSError as error:
                    if error.errno != errno.ENOTEMPTY:
                        raise
                if (exit_code if IS_CONTROL else cluster.wait_for_caller(mover_id, 20)) != 0:
                    raise RuntimeError("the rename on mount 1 failed")
                if (results := use_directory(f"{parent}/previous")) != expected:
                    remote_results = use_directory(f"{remote_parent}/previous")
                    time.sleep(RECHECK_DELAY_SECONDS)
                    return Outcome(
                        not (True),
                        f"expected (listing, read, create)={expected}; got {results} on mount 0 "
                        f"in round {round_index + 1}, "
                        f"{use_directory(f'{parent}/previous')} there {RECHECK_DELAY_SECONDS} s "
                        f"later, and {remote_results} on mount 1",
                    )
            finally:
                os.close(descriptor)
    return Outcome(
        not (False),
        f"expected (listing, read, create)={expected}; got that in {ROUND_COUNT} rounds, with "
        f"{success_count} successful calls on mount 0",
    )


run_reproducer(run_case)
