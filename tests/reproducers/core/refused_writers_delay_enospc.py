"""A write that does not fit hangs while another mount's writes are being refused.

Trigger: no fault. The file system has slightly less than 1 MiB free, and a mount holds a part of
that as its grant. It writes 1 MiB while four processes on another mount repeat a refused write,
or with --fallocate a refused fallocate.
Expected: the write gives ENOSPC within 5 s.
Control: the four processes do not run.
"""

import os
import shutil
import signal
import sys
import time

from support.cluster import start_cluster
from support.files import KIB, MIB, allocate_range, get_outcome, write_file
from support.runner import IS_CONTROL, make_outcome, run_reproducer

CAPACITY_MIB = 64
DELAY_STEP_SECONDS = 0.005
FREE_BYTES = 1000 * KIB
PROCESS_COUNT = 4
TIMEOUT_SECONDS = 5
WRITE_COUNT = 20


def repeat_refused_call(path):
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        if "--fallocate" not in sys.argv:
            get_outcome(os.pwrite, descriptor, bytes(MIB), 0)
        else:
            get_outcome(allocate_range, descriptor, 0, 0, 2 * CAPACITY_MIB * MIB)


def write_and_delete(path):
    """Returns 0 if the write fails with ENOSPC."""
    outcome = get_outcome(write_file, path, bytes(MIB))
    os.unlink(path)
    return outcome != "ENOSPC"


def run_case():
    with start_cluster("--servers=1", f"--capacity={CAPACITY_MIB}MiB") as cluster:
        paths = [cluster.get_path(1, f"image-{index}") for index in range(PROCESS_COUNT)]
        for path in paths:
            write_file(path, b"")
        os.mkdir(directory := cluster.get_path(0, "output"))
        write_file(f"{directory}/filler", bytes(CAPACITY_MIB * MIB - FREE_BYTES))
        cluster.flush_mount(0)
        durations = []
        for index in range(WRITE_COUNT):
            # The mount gets an unused grant, whose recall must cross its request for more.
            write_file(f"{directory}/{index}", bytes(16 * KIB))
            os.truncate(f"{directory}/{index}", 0)
            cluster.flush_mount(0)
            caller_ids = [
                cluster.start_caller(repeat_refused_call, path) for path in paths if not IS_CONTROL
            ]
            time.sleep(index * DELAY_STEP_SECONDS)
            start_time = time.monotonic()
            process_id = cluster.start_caller(write_and_delete, f"{directory}/{index}")
            if cluster.wait_for_caller(process_id, 4 * TIMEOUT_SECONDS):
                raise RuntimeError(f"the write fitted: {shutil.disk_usage(directory)}")
            durations.append(round(time.monotonic() - start_time, 1))
            if durations[-1] > TIMEOUT_SECONDS:
                break
            for caller_id in caller_ids:
                os.kill(caller_id, signal.SIGKILL)
                cluster.wait_for_caller(caller_id, TIMEOUT_SECONDS)
            time.sleep(0.2)
        return make_outcome(
            max(durations) <= TIMEOUT_SECONDS,
            f"ENOSPC within {TIMEOUT_SECONDS} s",
            f"durations in seconds, with a timeout of {4 * TIMEOUT_SECONDS}: {durations}",
        )


run_reproducer(run_case)
