"""On a slow link, an overwrite of a preallocated file starves beside another mount's appends.

Trigger: no fault, 5 Mbit/s. A file of 1 MiB has a reservation beyond its end. Mount 0 appends a
line every 20 ms. Mount 1, in another office, overwrites 1,000,000 bytes with one `pwrite`. With
--control the file has no reservation.

Expected: the call returns within 30 s.
"""

import json
import os
import time

from support.cluster import start_cluster
from support.files import FALLOC_FL_KEEP_SIZE, MIB, allocate_range
from support.processes import run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer

BANDWIDTH = os.environ.get("BANDWIDTH", "5Mbit")
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 30))


def append_lines(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    while True:
        os.write(descriptor, b"line\n")
        time.sleep(0.02)


def overwrite_range(path):
    os.pwrite(os.open(path, os.O_WRONLY), bytes(1_000_000), 100)


def run_case():
    with start_cluster("--servers=1", "--sites=2", f"--bandwidth={BANDWIDTH}") as cluster:
        with open(cluster.get_path(0, "file"), "wb") as output_file:
            output_file.write(os.urandom(MIB))
            if not IS_CONTROL:
                allocate_range(output_file.fileno(), FALLOC_FL_KEEP_SIZE, MIB, MIB)
        run_epochfs("flush", cluster.get_path(0))
        cluster.start_caller(append_lines, cluster.get_path(0, "file"))
        time.sleep(1)
        start_time = time.monotonic()
        exit_code = cluster.wait_for_caller(
            cluster.start_caller(overwrite_range, cluster.get_path(1, "file")), TIMEOUT_SECONDS
        )
        duration = time.monotonic() - start_time
        if exit_code:
            raise RuntimeError(f"the write failed with {exit_code=}")
        received_bytes = json.loads(run_epochfs("status", cluster.get_path(1), "--json").stdout)[
            "wan"
        ]["received_bytes"]
    return Outcome(
        not (exit_code is None),
        f"expected a result within {TIMEOUT_SECONDS} s; got is_blocked={exit_code is None} after "
        f"{duration:.1f} s, {received_bytes=}",
    )


run_reproducer(run_case)
