"""Reading a file that another mount is copying over a slow link expires the writer and discards its
epochs.

Trigger: no fault. Mount 0 writes 5 MiB to a file through O_WRONLY, and blocks at the limit of its
backlog. Its first commit takes about four lease periods. Mount 1, in another office, reads that
file.
Expected: the read returns after the upload, and mount 0 keeps its session and its epochs.
Control: mount 1 reads another file, which mount 0 has changed just before. The same upload precedes
that release. Variants: `--mapped` changes that other file by a store, which also fails.
EDGE_COUNT=3 fails with an expiry alone. LEASE_SECONDS=20 BANDWIDTH=800kbit uses the default lease.
"""
import json
import mmap
import os
import sys
import time

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer

LEASE_SECONDS = int(os.environ.get("LEASE_SECONDS", 3))
BANDWIDTH = os.environ.get("BANDWIDTH", "2Mbit")
EDGE_COUNT = int(os.environ.get("EDGE_COUNT", 0))
IS_MAPPED = "--mapped" in sys.argv


def write_files(cluster):
    descriptor = os.open(cluster.get_path(0, "other"), os.O_RDWR)
    mapping = mmap.mmap(descriptor, 3)
    if IS_MAPPED:
        mapping[:] = b"new"
    else:
        os.pwrite(descriptor, b"new", 0)
    descriptor = os.open(cluster.get_path(0, "output"), os.O_WRONLY)
    for _ in range(128 if IS_MAPPED else 80):
        os.write(descriptor, os.urandom(1 << 16))
    time.sleep(3600)


def read_first_bytes(path):
    os.pread(os.open(path, os.O_RDONLY | os.O_DIRECT), 3, 0)


def list_expiry_messages(cluster):
    with open(f"{cluster.directory}/log/server-0.log") as log_file:
        return [
            line.strip()
            for line in log_file
            if "no longer renewed" in line or " expired at " in line
        ]


def run_case():
    with start_cluster(
        "--servers=1",
        "--shards=1",
        "--sites=2",
        f"--edges={EDGE_COUNT}",
        "--lease",
        f"{LEASE_SECONDS}s",
        f"--bandwidth={BANDWIDTH}",
    ) as cluster:
        for name in ("output", "other"):
            with open(cluster.get_path(0, name), "wb") as output_file:
                output_file.write(b"old")
        run_epochfs("flush", cluster.get_path(0))
        cluster.start_caller(write_files, cluster)
        time.sleep(1)
        reader_id = cluster.start_caller(
            read_first_bytes, cluster.get_path(1, "other" if IS_CONTROL or IS_MAPPED else "output")
        )
        deadline = time.monotonic() + 16 * LEASE_SECONDS
        while cluster.wait_for_caller(reader_id, 0.5) is None and not list_expiry_messages(cluster):
            if time.monotonic() > deadline:
                raise RuntimeError(f"the read did not return within {16 * LEASE_SECONDS} s")
        if list_expiry_messages(cluster):
            time.sleep(2 * LEASE_SECONDS)
        messages = list_expiry_messages(cluster)
        discarded = json.loads(run_epochfs("status", cluster.get_path(0), "--json").stdout)[
            "discarded"
        ]
    return Outcome(
        not bool(messages or discarded),
        f"expected no expiry and no discard; got {messages=} {discarded=}",
    )


run_reproducer(run_case)
