"""On a slow link, the listing of a large directory never returns, and its mount downloads it again
and again.

Trigger: no fault. A mount lists an unchanged directory whose entries take about two lease periods
to download.
Expected: the listing returns within ten lease periods.
Control: the same names are spread over 16 directories, and the mount lists each of them.
LEASE_SECONDS=20 BANDWIDTH=400kbit uses the default lease.
"""
import json
import os

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer

LEASE_SECONDS = int(os.environ.get("LEASE_SECONDS", 3))
BANDWIDTH = os.environ.get("BANDWIDTH", "2Mbit")
NAME_COUNT, NAME_BYTES = 16_000, 160


def count_entries(paths):
    return int(sum(len(os.listdir(path)) for path in paths) != NAME_COUNT)


def run_case():
    with start_cluster(
        "--servers=1",
        "--shards=1",
        "--sites=2",
        "--lease",
        f"{LEASE_SECONDS}s",
        f"--bandwidth={BANDWIDTH}",
    ) as cluster:
        directories = [f"directory-{index}" for index in range(16 if IS_CONTROL else 1)]
        for directory in directories:
            os.mkdir(cluster.get_path(0, directory))
            for _ in range(NAME_COUNT // len(directories)):
                os.mknod(cluster.get_path(0, f"{directory}/{os.urandom(NAME_BYTES // 2).hex()}"))
        run_epochfs("flush", cluster.get_path(0))
        lister_id = cluster.start_caller(
            count_entries, [cluster.get_path(1, directory) for directory in directories]
        )
        exit_code = cluster.wait_for_caller(lister_id, 10 * LEASE_SECONDS)
        if exit_code:
            raise RuntimeError(f"the listing failed with exit_code={exit_code}")
        with open(f"{cluster.directory}/log/mount-1.log") as log_file:
            reconnection_count = log_file.read().count("it answered only on a new connection")
        received_bytes = json.loads(run_epochfs("status", cluster.get_path(1), "--json").stdout)[
            "wan"
        ]["received_bytes"]
    return Outcome(
        not (exit_code is None),
        f"expected a listing within {10 * LEASE_SECONDS} s; got is_blocked={exit_code is None} "
        f"{reconnection_count=} {received_bytes=}",
    )


run_reproducer(run_case)
