#!/usr/bin/env python3
"""Measures the round trips of calls that all mounts make on one file or in one directory at once.

Each name is looked up first, so that a measured call sends one FUSE request that needs the servers.
"""

import argparse
import functools
import os
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from comparison import REPOSITORY, run_command

ROUND_TRIP_MS = 40

Calls = list[tuple[str, Callable[[], object]]]


def list_touch_calls(directory: Path, _name: str) -> Calls:
    return [("utimensat", lambda: os.utime(directory / "file"))]


def list_entry_calls(directory: Path, name: str) -> Calls:
    source, target = directory / f"{name}.tmp", directory / name
    return [
        ("lookup", source.exists),
        ("create", lambda: os.close(os.open(source, os.O_CREAT | os.O_WRONLY))),
        ("lookup", target.exists),
        ("rename", lambda: source.rename(target)),
        ("unlink", target.unlink),
    ]


def list_link_calls(directory: Path, name: str) -> Calls:
    path = directory / name
    return [("lookup", path.exists), ("link", lambda: os.link(directory / "file", path))]


def list_replace_calls(directory: Path, name: str) -> Calls:
    path = directory / name
    return [
        ("lookup", path.exists),
        ("symlink", lambda: path.symlink_to("target")),
        ("rename", lambda: path.rename(directory / "file")),
    ]


WORKLOADS = {
    "touch": list_touch_calls,
    "entries": list_entry_calls,
    "link": list_link_calls,
    "replace": list_replace_calls,
}


def measure_calls(workload: str, seconds: float, directory: Path) -> list[tuple[str, float]]:
    """Returns the name and the round trip count of each call."""
    samples: list[tuple[str, float]] = []
    end_time = time.monotonic() + seconds
    while time.monotonic() < end_time:
        for call_name, call in WORKLOADS[workload](directory, f"{os.getpid()}-{len(samples)}"):
            start_time = time.monotonic()
            call()
            samples.append((call_name, (time.monotonic() - start_time) * 1000 / ROUND_TRIP_MS))
    return samples


def run_workload(workload: str, seconds: float, mounts: list[Path]) -> None:
    directories = [mount / workload for mount in mounts]
    directories[0].mkdir()
    (directories[0] / "file").write_text("content")
    counts_by_call = defaultdict(list)
    with ProcessPoolExecutor(len(mounts)) as pool:
        list(pool.map(Path.read_text, [directory / "file" for directory in directories]))
        for samples in pool.map(functools.partial(measure_calls, workload, seconds), directories):
            for call_name, round_trip_count in samples:
                counts_by_call[call_name].append(round_trip_count)
    for call_name, counts in counts_by_call.items():
        print(
            f"{workload} {call_name}: call_count={len(counts)} "
            f"median={statistics.median(counts):.2f} "
            f"p99={statistics.quantiles(counts, n=100, method='inclusive')[-1]:.2f}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--epochfs", type=Path, default=REPOSITORY / "build" / "epochfs")
    parser.add_argument("--mounts", type=int, default=20)
    parser.add_argument("--seconds", type=float, default=10, help="duration of each workload")
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_path:
        cluster = Path(temporary_path) / "cluster"
        options = [f"--mounts={arguments.mounts}", f"--rtt={ROUND_TRIP_MS}ms", "-o", "busy_poll=0"]
        try:
            run_command(arguments.epochfs, "cluster", "up", cluster, *options)
            mounts = [cluster / "mnt" / str(index) for index in range(arguments.mounts)]
            for workload in arguments.workloads:
                run_workload(workload, arguments.seconds, mounts)
        finally:
            run_command(arguments.epochfs, "cluster", "down", cluster)


if __name__ == "__main__":
    main()
