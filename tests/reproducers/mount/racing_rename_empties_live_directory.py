"""After two concurrent renames, a directory with files is empty and unusable on one mount.

Trigger: a process on mount 1 has `output` as its working directory. Mount 0 renames `output` to
`previous`. Within one round trip, mount 1 renames `staging` to `output`. Both calls succeed.
Expected: on mount 1, `previous` lists its file, the file can be read, and a create succeeds.
Control: the second rename starts after the first has returned.
"""

import errno
import os
import subprocess
import threading
import time

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.runner import IS_CONTROL, run_reproducer

ROUND_COUNT = 3
EXPECTED = (["result"], b"saved", None)


def call_or_get_errno(function, *arguments):
    try:
        return function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def inspect_directory(path):
    return (
        call_or_get_errno(os.listdir, path),
        call_or_get_errno(read_file, f"{path}/result"),
        call_or_get_errno(os.mkdir, f"{path}/created"),
    )


def run_round(first_path, second_path):
    shell = subprocess.Popen(["sleep", "120"], cwd=f"{second_path}/output")
    try:
        for path in (first_path, second_path):
            for name in os.listdir(path):
                os.stat(f"{path}/{name}")
        mover = threading.Thread(
            target=os.rename, args=(f"{first_path}/output", f"{first_path}/previous")
        )
        mover.start()
        mover.join(30 if IS_CONTROL else 0.02)
        error_name = call_or_get_errno(os.rename, f"{second_path}/staging", f"{second_path}/output")
        mover.join(30)
        actual = inspect_directory(f"{second_path}/previous")
        print(f"second rename: {error_name or 'succeeded'}; mount 1: {actual}")
        if actual != EXPECTED:
            time.sleep(30)  # Longer than the lease and every kernel timeout.
            print(f"mount 1 after 30 s: {inspect_directory(f'{second_path}/previous')}")
            print(f"mount 0: {os.listdir(f'{first_path}/previous')}")
        return actual
    finally:
        shell.kill()
        shell.wait()


def run_case():
    with start_cluster("--servers=1") as cluster:
        for index in range(ROUND_COUNT):
            os.makedirs(cluster.get_path(0, f"{index}/output"))
            os.mkdir(cluster.get_path(0, f"{index}/staging"))
            write_file(cluster.get_path(0, f"{index}/output/result"), b"saved")
        # After a restart, neither mount holds the exclusive leases of the creator.
        cluster.stop_nodes()
        cluster.start_nodes()
        for index in range(ROUND_COUNT):
            actual = run_round(cluster.get_path(0, str(index)), cluster.get_path(1, str(index)))
            if actual != EXPECTED:
                break
        return EXPECTED, actual


run_reproducer(run_case)
