#!/usr/bin/env python3
"""Measures the office cache and the traffic of the edges, on a local cluster with two sites.

One mount writes a copy of SOURCE. Mounts of both sites then list and read it, and the last one
reads it while another mount of its site saves small files. Prints one JSON object.
"""

import argparse
import hashlib
import json
import os
import re
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from comparison import REPOSITORY, expect_equal, run_command


def list_files(directory: Path) -> list[Path]:
    paths = (path for path in directory.rglob("*") if path.is_file() and not path.is_symlink())
    return sorted(path.relative_to(directory) for path in paths)


def hash_files(directory: Path, paths: list[Path]) -> bytes:
    digest = hashlib.sha256()
    for path in paths:
        digest.update((directory / path).read_bytes())
    return digest.digest()


def measure_close_ms(path: Path, content: bytes) -> float:
    with path.open("wb", buffering=0) as file:
        for offset in range(0, len(content), 1 << 16):
            file.write(memoryview(content)[offset:][: 1 << 16])
        start_time = time.monotonic()
    return (time.monotonic() - start_time) * 1000


def summarize_ms(durations_ms: list[float]) -> dict[str, float]:
    percentiles = statistics.quantiles(durations_ms, n=100, method="inclusive")
    return {"p50": round(percentiles[49], 2), "p99": round(percentiles[98], 2)}


def measure_small_closes(path: Path, is_finished: Callable[[], bool]) -> dict[str, float]:
    durations_ms: list[float] = []
    while len(durations_ms) < 2 or not is_finished():
        durations_ms.append(measure_close_ms(path, os.urandom(4096)))
        time.sleep(0.002)
    return summarize_ms(durations_ms)


def measure_cluster(epochfs: Path, cluster: Path, source: Path) -> dict[str, Any]:
    def get_cluster_status() -> Any:
        return json.loads(run_command(epochfs, "cluster", "status", cluster, "--json"))

    def get_downloaded_mb() -> float:
        sites = get_cluster_status()["sites"].values()
        return float(sum(site["downloaded_bytes"] for site in sites)) / 1e6

    def get_edge_mb(name: str) -> float:
        sockets = run_command("ss", "-Htin", "src", get_cluster_status()["nodes"][name]["address"])
        return sum(map(int, re.findall(r"bytes_received:(\d+)", sockets))) / 1e6

    trees = [cluster / "mnt" / str(index) / "tree" for index in range(6)]
    paths = list_files(source)
    expected_digest = hash_files(source, paths)
    durations_ms = []
    start_time = time.monotonic()
    for path in paths:
        (trees[0] / path).parent.mkdir(parents=True, exist_ok=True)
        durations_ms.append(measure_close_ms(trees[0] / path, (source / path).read_bytes()))
    results: dict[str, Any] = {"write_s": round(time.monotonic() - start_time, 2)}
    run_command(epochfs, "flush", trees[0])
    time.sleep(2)
    results |= {
        "close_ms": summarize_ms(durations_ms),
        "written_mb": sum((source / path).stat().st_size for path in paths) / 1e6,
        "edge_mb": max(get_edge_mb(f"edge-{index}") for index in range(3)),
    }
    # Mounts with an even index are in the writer's site.
    for name, index in [("written_in_office", 2), ("cold_office", 1), ("read_in_office", 3)]:
        listed_paths = list_files(trees[index])
        start_mb, start_time = get_downloaded_mb(), time.monotonic()
        expect_equal(name, hash_files(trees[index], listed_paths), expected_digest)
        results[name] = {
            "s": round(time.monotonic() - start_time, 2),
            "mb": round(get_downloaded_mb() - start_mb, 3),
        }
    saved_path = trees[0].parent / "saves" / "file"
    saved_path.parent.mkdir()
    list_files(trees[4])
    deadline = time.monotonic() + 2
    results["idle_close_ms"] = measure_small_closes(saved_path, lambda: time.monotonic() > deadline)
    with subprocess.Popen(["tar", "cf", "/dev/zero", "-C", trees[4], "."]) as reader:
        results["loaded_close_ms"] = measure_small_closes(
            saved_path, lambda: reader.poll() is not None
        )
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", type=Path, metavar="SOURCE", help="a directory")
    parser.add_argument("--epochfs", type=Path, default=REPOSITORY / "build" / "epochfs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Path(directory) / "cluster"
        run_command(options.epochfs, "cluster", "up", cluster, "--sites", 2, "--mounts", 6)
        try:
            print(json.dumps(measure_cluster(options.epochfs, cluster, options.source)))
        finally:
            run_command(options.epochfs, "cluster", "down", cluster)


if __name__ == "__main__":
    main()
