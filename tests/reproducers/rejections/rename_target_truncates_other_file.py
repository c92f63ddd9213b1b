"""An open with O_TRUNC of a rename's target truncates another file, which never had that name.

Trigger: no fault. A producer on mount 1 saves `archive/N`, and publishes a hard link to it as
`inbox/latest`. A consumer on mount 0 renames `inbox/latest` to `claimed/M`, with a new M each time.
Other processes on mount 0 open `claimed/M` with O_TRUNC.
Expected: each file in `archive` that has no link in `claimed` keeps its saved content.
With --control, the producer runs on mount 0 too.
"""
import itertools
import mmap
import os
import random
import struct
import time

from support.cluster import start_cluster
from support.runner import IS_CONTROL, Outcome, run_reproducer

RUN_SECONDS, TRUNCATOR_COUNT = 30, 3


def produce_files(directory, deadline):
    for file_index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
        with open(f"{directory}/archive/{file_index}", "wb", buffering=0) as output_file:
            output_file.write(b"saved")
            os.fsync(output_file.fileno())
        os.link(f"{directory}/archive/{file_index}", f"{directory}/staging/{file_index}")
        os.rename(f"{directory}/staging/{file_index}", f"{directory}/inbox/latest")


def claim_files(directory, shared_index, deadline):
    claim_index = 0
    while time.monotonic() < deadline:
        try:
            os.rename(f"{directory}/inbox/latest", f"{directory}/claimed/{claim_index}")
        except FileNotFoundError:
            time.sleep(random.uniform(0, 0.002))
            continue
        time.sleep(0.002)
        claim_index += 1
        memoryview(shared_index).cast("q")[0] = claim_index


def truncate_claimed_files(directory, shared_index, deadline):
    while time.monotonic() < deadline:
        time.sleep(random.uniform(0, 0.002))
        try:
            os.close(
                os.open(
                    f"{directory}/claimed/{struct.unpack('q', shared_index)[0]}",
                    os.O_WRONLY | os.O_TRUNC,
                )
            )
        except FileNotFoundError:
            pass


def run_case():
    with start_cluster("--servers=1", "--mounts=2", "--rtt=2ms", "-o", "busy_poll=0") as cluster:
        for name in ("archive", "staging", "inbox", "claimed"):
            os.mkdir(cluster.get_path(0, name))
        shared_index, deadline = mmap.mmap(-1, 8), time.monotonic() + RUN_SECONDS
        cluster.start_caller(produce_files, cluster.get_path(0 if IS_CONTROL else 1), deadline)
        for function in [claim_files] + [truncate_claimed_files] * TRUNCATOR_COUNT:
            cluster.start_caller(function, cluster.get_path(0), shared_index, deadline)
        for process_id in list(cluster.caller_ids):
            if cluster.wait_for_caller(process_id, RUN_SECONDS + 20) != 0:
                raise RuntimeError(f"the caller with process_id={process_id} failed or timed out")
        claimed_inodes = {entry.inode() for entry in os.scandir(cluster.get_path(1, "claimed"))}
        unclaimed = [
            entry
            for entry in os.scandir(cluster.get_path(1, "archive"))
            if entry.inode() not in claimed_inodes
        ]
        truncated = [entry for entry in unclaimed if entry.stat().st_size == 0]
        for entry in truncated[:5]:
            print(f"archive/{entry.name} has st_size=0 and st_nlink={entry.stat().st_nlink}")
    return Outcome(
        not truncated,
        f"expected the content of all {len(unclaimed)} unclaimed files; got {len(truncated)} "
        "empty files",
    )


run_reproducer(run_case)
